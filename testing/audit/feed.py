"""Writes trades and reference rows with a stock Kafka client, and records what it has sent."""

import json
import time

import numpy as np
from confluent_kafka import Producer

LATENESS_MILLIS = 200
SYMBOL_COUNT = 2000
TRADE = np.dtype(
    [(name, "i8") for name in ("trade_id", "time", "order_id", "order_time")]
    + [(name, "i4") for name in ("symbol", "venue", "account", "price", "quantity", "cost", "partition", "offset")]
    + [("is_invalid", "?")]
)
TEMPLATE = (
    b'{"trade_id":%d,"trade_time":%d,"order_id":%d,"order_time":%d,"symbol":"S%d","venue":%d,"account":%d,'
    b'"price":%d,"quantity":%d,"cost":%d}'
)


def create_producer(kafka, errors):
    """An idempotent producer without a timeout, so that a record's offset is its index in its partition."""
    return Producer(
        {
            "bootstrap.servers": kafka,
            "enable.idempotence": True,
            "message.timeout.ms": 0,
            "compression.type": "lz4",
            "linger.ms": 10,
            "queue.buffering.max.messages": 10_000_000,
            "delivery.report.only.error": True,
            "on_delivery": lambda error, _: errors.append(error),
            "log_level": 0,
        }
    )


def draw_trades(random, count, now_millis, account_count):
    """One symbol has a third of the trades, and changes every 20 s. A fifth of the trades revise an earlier order."""
    trades = np.zeros(count, TRADE)
    is_late = random.random(count) < 0.003
    trades["time"] = now_millis - np.where(is_late, random.integers(180, 900, count), random.integers(0, 150, count))
    skewed = (SYMBOL_COUNT ** random.random(count)).astype(int) - 1
    trades["symbol"] = np.where(random.random(count) < 0.33, now_millis // 20_000 % 7, skewed)
    trades["order_time"] = trades["time"] - np.where(random.random(count) < 0.2, random.integers(0, 11_000, count), 0)
    # An order has times within 2 s, so a revision can move it to another bar, or follow a permanent row.
    trades["order_id"] = trades["order_time"] // 2000 * 100_000 + random.integers(0, 20_000, count)
    trades["venue"] = random.integers(0, 4, count)
    trades["account"] = random.integers(0, account_count, count)
    trades["price"] = random.integers(1, 100_000, count)
    trades["quantity"] = np.where(random.random(count) < 0.3, 0, random.integers(1, 1000, count))
    trades["is_invalid"] = random.random(count) < 0.0005
    return trades


def send_trades(options, kafka, instance, cost, stop_event):
    partitions = np.arange(instance, options.partitions, options.feeds)
    next_offsets = dict.fromkeys(partitions.tolist(), 0)
    random = np.random.default_rng([options.seed, instance])
    errors = []
    producer = create_producer(kafka, errors)
    start_time, sent_count = time.time(), 0
    with open(options.directory / f"trades-{instance}.bin", "wb") as output:
        while not stop_event.wait(0.02):
            now = time.time()
            rate = options.rate // options.feeds
            count = min(int((now - start_time) * rate) - sent_count, rate // 2)
            trades = draw_trades(random, count, int(now * 1000), options.accounts)
            trades["trade_id"] = (sent_count + np.arange(count)) * options.feeds + instance
            trades["cost"] = cost.value
            trades["partition"] = random.choice(partitions, count)
            for partition in next_offsets:
                indexes = np.flatnonzero(trades["partition"] == partition)
                trades["offset"][indexes] = next_offsets[partition] + np.arange(len(indexes))
                next_offsets[partition] += len(indexes)
            for row in trades.tolist():
                value = TEMPLATE % row[:10]
                producer.produce("trades", value[:-1] if row[12] else value, partition=row[10])
            producer.poll(0)
            trades.tofile(output)
            sent_count += count
    if producer.flush(180) or errors:
        raise RuntimeError(f"Kafka did not acknowledge every trade: {errors[:3]}")


def send_securities(options, kafka, stop_event):
    """Changes 20 rows a second. Versions increase, and a tombstone takes a version number too."""
    random = np.random.default_rng([options.seed, 1000])
    errors = []
    producer = create_producer(kafka, errors)
    changes = []
    while not stop_event.wait(0.05):
        symbol = f"S{int(200 ** random.random()) - 1}"
        row = {"symbol": symbol, "sector": int(random.integers(0, 10)), "version": len(changes)}
        is_deleted = bool(random.random() < 0.1)
        changes.append({**row, "is_deleted": is_deleted})
        producer.produce("securities", None if is_deleted else json.dumps(row), key=symbol)
        producer.poll(0)
    if producer.flush(180) or errors:
        raise RuntimeError(f"Kafka did not acknowledge every security: {errors[:3]}")
    (options.directory / "securities.json").write_text(json.dumps(changes))


def classify_trades(directory):
    """Returns the accepted trades in event order, the late ones and the rejected ones."""
    trades = np.concatenate([np.fromfile(path, TRADE) for path in directory.glob("trades-*.bin")])
    valid = trades[~trades["is_invalid"]]
    is_late = np.zeros(len(valid), bool)
    for partition in np.unique(valid["partition"]):
        indexes = np.flatnonzero(valid["partition"] == partition)
        times = valid["time"][indexes]
        is_late[indexes] = times < np.maximum.accumulate(times) - LATENESS_MILLIS
    accepted = valid[~is_late]
    order = np.lexsort((accepted["offset"], accepted["partition"], accepted["time"]))
    return accepted[order], valid[is_late], trades[trades["is_invalid"]]
