"""Clients that record what they receive: Kafka consumers, subscribers and index readers."""

import json
import random
import time
from datetime import UTC, datetime

import psycopg
from cluster import log
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

INDEXED_QUERIES = ("best_0", "bars_0", "positions_0")


def convert_value(value):
    """Converts a timestamp, or its JSON text, to epoch milliseconds."""
    if type(value) is str and value[-1] == "Z":
        value = datetime.fromisoformat(value)
    return round(value.replace(tzinfo=UTC).timestamp() * 1000) if type(value) is datetime else value


def convert_row(row):
    return [convert_value(value) for value in row.values()]


def record_topics(kafka, directory, stop_event):
    """Appends each committed record to the file of its topic as it arrives, after its partition and a space."""
    settings = {"bootstrap.servers": kafka, "group.id": "audit", "enable.auto.commit": False, "log_level": 0}
    consumer = Consumer({**settings, "isolation.level": "read_committed", "auto.offset.reset": "earliest"})
    outputs, last_discovery, last_arrival = {}, 0, time.time()
    directory.mkdir()
    while not stop_event.is_set() or time.time() < last_arrival + 5:
        if not stop_event.is_set():
            last_arrival = time.time()
        if time.time() > last_discovery + 2:
            last_discovery = time.time()
            try:
                topics = consumer.list_topics(timeout=1).topics
            except KafkaException:
                topics = {}
            for name, topic in topics.items():
                is_output = name.startswith(
                    ("bullpen.results.", "bullpen.late.", "bullpen.rejected.", "bullpen.errors")
                )
                if is_output and name not in outputs and topic.partitions:
                    outputs[name] = open(directory / name, "wb")
                    # With OFFSET_BEGINNING, librdkafka has never fetched a partition whose leader had just failed.
                    consumer.incremental_assign([TopicPartition(name, index, 0) for index in topic.partitions])
        for message in consumer.consume(10_000, 0.2):
            if message.error() is None:
                outputs[message.topic()].write(b"%d %s\n" % (message.partition(), message.value()))
                last_arrival = time.time()
            elif message.error().code() != KafkaError._PARTITION_EOF:
                log(f"consumer: {message.error()}")
        for output in outputs.values():
            output.flush()


def repeat_session(cluster, name, reads_locally, run_session):
    """Runs run_session(connection, output) on new connections, until the process is ended."""
    generator = random.Random(name)
    last_error = None
    with open(cluster.directory / "clients" / name, "w", buffering=1) as output:
        while True:
            try:
                with cluster.connect(generator, reads_locally) as connection:
                    run_session(connection, output)
            except psycopg.Error as error:
                if error.sqlstate != last_error:
                    log(f"{name}: {error.sqlstate} {str(error).splitlines()[0][:200]}")
                last_error = error.sqlstate
                time.sleep(0.5)


def record_subscription(cluster, query_name, kind):
    """The kind is 'earliest', 'snapshot' or 'conflated'. A line is a list of rows, or null if a snapshot begins again."""
    position = "snapshot"
    start = {
        "earliest": f"{query_name} {{}} FROM EARLIEST",
        "snapshot": f"{query_name}_index {{}} WITH (SNAPSHOT)",
        "conflated": f"{query_name}_index {{}} WITH (SNAPSHOT, CONFLATE = '700 ms')",
    }[kind]
    condition = "WHERE symbol LIKE '%7'"

    def run_session(connection, output):
        nonlocal position
        target = start.format(condition)
        if position == "snapshot":
            print("null", file=output)
        else:
            conflation = " WITH (CONFLATE = '700 ms')" if kind == "conflated" else ""
            target = f"{target.split()[0]} {condition} FROM '{position}'{conflation}"
        connection.execute(f"DECLARE c CURSOR FOR SUBSCRIBE {target}".replace("%", "%%"), ())
        while True:
            rows = []
            for row in connection.execute("FETCH ALL FROM c", prepare=False):
                position = row.pop("bullpen_position")
                if row.pop("bullpen_event", None) != "snapshot_end":
                    rows.append(convert_row(row))
            print(json.dumps(rows), file=output)

    repeat_session(cluster, f"{kind}.{query_name}", kind != "earliest", run_session)


def record_lookups(cluster, query_name):
    """A line is a list of rows, or null for a new connection."""

    def run_session(connection, output):
        print("null", file=output)
        while True:
            for symbol in ("S0", "S3", "S40", "S900"):
                rows = connection.execute(f"SELECT * FROM {query_name}_index WHERE symbol = %s", (symbol,))
                print(json.dumps([convert_row(row) for row in rows]), file=output)
            time.sleep(0.1)

    repeat_session(cluster, f"lookup.{query_name}", query_name != "bars_0", run_session)


def record_ranges(cluster):
    """Reads time ranges of the stream, long enough for the workers to scan them. A line has a range and both answers."""
    generator = random.Random(cluster.options.seed)
    first_millis = int(time.time() * 1000)

    def run_session(connection, output):
        while True:
            time.sleep(15)
            end = generator.randrange(first_millis + 5000, int(time.time() * 1000) - 3000)
            start = end - max(3000, 100_000_000 // cluster.options.rate)
            bounds = [datetime.fromtimestamp(millis / 1000, UTC).replace(tzinfo=None) for millis in (start, end)]
            source = "FROM trades WHERE trade_time >= %s AND trade_time < %s"
            statements = (
                f"SELECT symbol, COUNT(*) AS c, SUM(quantity) AS s, LAST_VALUE(price) AS p {source} GROUP BY symbol",
                f"SELECT trade_id, account {source} AND price < 1000",
            )
            answers = [[convert_row(row) for row in connection.execute(sql, bounds)] for sql in statements]
            print(json.dumps([start, end, *answers]), file=output)

    repeat_session(cluster, "ranges", False, run_session)
