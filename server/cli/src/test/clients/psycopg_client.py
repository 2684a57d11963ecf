"""Usage: psycopg_client.py URL QUERY. Prints the result of each step, which ClientDriversTest compares."""

import sys
import threading

import psycopg

url, query = sys.argv[1:]


def print_totals(label, rows):
    print(label, *(row[1] for row in rows))


def cancel_until(finished, connection):
    """Repeats the request, because one that arrives before the statement has no effect."""
    while not finished.wait(0.3):
        connection.cancel()


with psycopg.connect(url) as connection:
    print_totals("previewed", connection.execute(query + "%s LIMIT %s", [10, 3]))
    connection.execute("CREATE QUERY psycopg WITH ('start' = 'earliest') AS " + query + "%s", [10])

    with connection.cursor("initial") as cursor:
        row = cursor.execute("SUBSCRIBE psycopg WHERE trade_id > %s FROM EARLIEST", [6]).fetchone()
        print_totals("subscribed", [row])
    with connection.cursor("resumed", binary=True) as cursor:
        print_totals("resumed", cursor.execute("SUBSCRIBE psycopg FROM %s", [row[-1]]).fetchmany(2))

    finished = threading.Event()
    canceler = threading.Thread(target=cancel_until, args=[finished, connection])
    canceler.start()
    try:
        connection.execute("SUBSCRIBE psycopg")
    except psycopg.errors.QueryCanceled as error:
        print("canceled", error.sqlstate)
    finally:
        finished.set()
        canceler.join()

    print_totals("selected", connection.execute("SELECT * FROM psycopg WHERE trade_id >= %s LIMIT %s", [4, 2]))
