#!/usr/bin/env python3
"""Writes three workloads, with a file per query: quotes/, trades/ with 1,000 funds of 500 holdings, and alerts/ with 100,000 alerts."""

import argparse
import random
import shutil
from pathlib import Path

WORKLOADS = Path(__file__).resolve().parent.parent
FUND_COUNT = 1000
HOLDING_COUNT = 500
HELD_SYMBOL_COUNT = 10_000
ALERT_COUNT = 100_000

HOLDINGS_TABLE = """
CREATE TABLE holdings (fund VARCHAR, symbol VARCHAR, shares BIGINT NOT NULL, PRIMARY KEY (fund, symbol));
"""

ALERTS_TABLE = """
CREATE TABLE alerts (alert_id BIGINT PRIMARY KEY, symbol VARCHAR NOT NULL, threshold DECIMAL(18, 4) NOT NULL);
"""

BARS = """
SELECT symbol, FLOOR(trade_time TO MINUTE) AS bar_time, FIRST_VALUE(price) AS open, MAX(price) AS high,
  MIN(price) AS low, LAST_VALUE(price) AS close, SUM(quantity) AS volume
FROM {source}
GROUP BY symbol, FLOOR(trade_time TO MINUTE)
EMIT CHANGES EVERY INTERVAL '1' SECOND"""

# The feed has no revisions, so every 100th trade cancels the one that was 1,000,001 trades earlier.
TAPE = """
WITH tape AS (
  SELECT *, trade_id % 100 = 0 AS is_cancel,
    CASE WHEN trade_id % 100 = 0 THEN trade_id - 1000001 ELSE trade_id END AS original_id
  FROM trades)"""

HORIZON = "DESCRIPTOR(trade_time), INTERVAL '15' MINUTE"

QUERIES = {
    "best_quotes": """
SELECT symbol, MAX(bid) AS bid, MIN(ask) AS ask
FROM LATEST(TABLE quotes, DESCRIPTOR(symbol, venue))
GROUP BY symbol
EMIT CHANGES EVERY INTERVAL '0.1' SECOND""",
    "growing_bars": BARS.format(source="trades"),
    "revised_bars": BARS.format(source=f"LATEST(TABLE trades, DESCRIPTOR(symbol, trade_id), {HORIZON})"),
    "canceled_bars": TAPE
    + BARS.format(source=f"LATEST(TABLE tape, DESCRIPTOR(original_id), {HORIZON}) WHERE NOT is_cancel"),
    "fund_values": """
SELECT fund, SUM(price * shares) AS market_value
FROM LATEST(TABLE trades, DESCRIPTOR(symbol)) JOIN holdings USING (symbol)
GROUP BY fund
EMIT CHANGES EVERY INTERVAL '1' SECOND""",
    "price_alerts": """
WITH moves AS (SELECT *, LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) AS previous_price FROM trades)
SELECT alert_id, trade_id, price, trade_time
FROM moves m JOIN alerts a ON m.symbol = a.symbol AND threshold > previous_price AND threshold <= price""",
}


def read_symbols():
    """Returns the symbols, the most traded first."""
    return [line.split(",")[0] for line in (WORKLOADS / "symbols.csv").read_text().splitlines()[1:]]


def write_alerts(path):
    """Writes alerts whose symbols are as skewed as the trades, and whose thresholds cover the range of the prices."""
    symbols = read_symbols()
    generator = random.Random(1)
    with path.open("w") as output:
        output.write("alert_id,symbol,threshold\n")
        for alert_id in range(ALERT_COUNT):
            symbol = symbols[int(len(symbols) ** generator.random()) - 1]
            output.write(f"{alert_id},{symbol},{5 * 100 ** generator.random():.4f}\n")


def write_holdings(path):
    symbols = read_symbols()[:HELD_SYMBOL_COUNT]
    generator = random.Random(1)
    with path.open("w") as output:
        output.write("fund,symbol,shares\n")
        for fund in range(FUND_COUNT):
            for symbol in generator.sample(symbols, HOLDING_COUNT):
                output.write(f"F{fund},{symbol},{generator.randint(100, 100_000)}\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    # The streams of one schema share --rate, so the queries on trades get a schema without quotes.
    schemas = {
        "quotes": (WORKLOADS / "quotes/schema.sql").read_text(),
        "trades": (WORKLOADS / "schema.sql").read_text() + HOLDINGS_TABLE,
        "alerts": (WORKLOADS / "schema.sql").read_text() + ALERTS_TABLE,
    }
    for workload, schema in schemas.items():
        directory = output_directory / workload
        directory.mkdir(parents=True, exist_ok=True)
        shutil.copy(WORKLOADS / "symbols.csv", directory)
        (directory / "schema.sql").write_text(schema)
    write_holdings(output_directory / "trades/holdings.csv")
    write_alerts(output_directory / "alerts/alerts.csv")
    for name, query in QUERIES.items():
        workload = "quotes" if "TABLE quotes" in query else "alerts" if "JOIN alerts" in query else "trades"
        (output_directory / workload / f"{name}.sql").write_text(f"CREATE QUERY {name} AS{query};\n")


if __name__ == "__main__":
    main()
