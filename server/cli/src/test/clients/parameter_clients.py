"""Usage: parameter_clients.py URL. Runs the drivers that leave the types of parameters to the server."""

import asyncio
import sys
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import asyncpg
import pg8000.dbapi
from sqlalchemy import make_url

QUERY = "SELECT trade_id * {} FROM prices WHERE trade_time > {} AND price > {} AND trade_id >= {} ORDER BY 1 LIMIT {}"
VALUES = (2, datetime(2001, 2, 3), Decimal("0.001"), 4, 2)


def run_pg8000(url):
    connection = pg8000.dbapi.connect(url.username, host=url.host, port=url.port, password=url.password)
    cursor = connection.cursor()
    cursor.execute(QUERY.replace("{}", "%s"), VALUES)
    print("pg8000", [row[0] for row in cursor.fetchall()])
    connection.close()


async def run_asyncpg(url):
    connection = await asyncpg.connect(url)
    rows = await connection.fetch(QUERY.format("$1", "$2", "$3", "$4", "$5"), *VALUES)
    print("asyncpg", [row[0] for row in rows])
    midnight = datetime(2001, 2, 3, tzinfo=timezone(timedelta(hours=-5)))
    print("zoned", await connection.fetchval("SELECT $1::timestamptz", midnight))
    async with connection.transaction():
        cursor = await connection.cursor("SUBSCRIBE prices WHERE trade_id = $1 FROM EARLIEST", 7)
        print("subscribed", (await cursor.fetchrow())["trade_id"])
    await connection.close()

    async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
        print("pooled", [await pool.fetchval("SELECT 1 + $1", number) for number in range(2)])
        print("array", await pool.fetchval("SELECT array_agg(tablename ORDER BY tablename) FROM pg_tables"))


run_pg8000(make_url(sys.argv[1]))
asyncio.run(run_asyncpg(sys.argv[1]))
