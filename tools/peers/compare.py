"""Runs the same events and queries in Bullpen, DuckDB and Hazelcast Jet, each on one thread. docs/comparisons.md has the method."""

import argparse
import os
import re
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

import duckdb
import numpy
from run_duckdb import run_queries
from workload import VENUES, Workload

HOME = Path(__file__).resolve().parents[2]
EVENTS_PER_SECOND = 2_000_000
JVM_OPTIONS = ["-Xms6g", "-Xmx6g", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"]
JET_PACKAGES = [
    "java.base/java.lang",
    "java.base/jdk.internal.ref",
    "java.base/sun.nio.ch",
    "java.management/sun.management",
    "jdk.management/com.sun.management.internal",
]
JET_OPTIONS = ["--sun-misc-unsafe-memory-access=allow", *(f"--add-opens={name}=ALL-UNNAMED" for name in JET_PACKAGES)]
JET_RECORD = numpy.dtype(
    [("time", "<i4"), ("instrument", "<i4"), ("price", "<i4"), ("volume", "<i2"), ("market", "i1"), ("flag", "i1")]
)
TRADE_COLUMNS = f"""trade_time as nanos, symbol as name, price, quantity as volume, 0 as broker, list_position({VENUES[1:]}, venue) as market,
    coalesce(list_position(['B', 'S'], side), 0) as flag, 0 as auction, 0 as score"""
MIX_COLUMNS = """executed_at as nanos, instrument as name, price, volume, coalesce(broker, 301) as broker,
    split_part(market, '_', 2)::int as market, coalesce(split_part(flag, '_', 2)::int, 0) as flag, is_auction::int as auction, score"""


def run_bullpen(arguments: argparse.Namespace, directory: Path) -> tuple[float, dict[str, int]]:
    """Returns the nanoseconds per event without checkpoints, and the row counts. The export is not timed."""
    command = [
        HOME / "bullpen",
        "bench-graph",
        "--workload",
        arguments.queries.parent,
        "--queries",
        arguments.queries.name,
        "--tasks",
        1,
        "--warm-up-seconds",
        arguments.warm_up_seconds,
        "--seconds",
        arguments.seconds - arguments.warm_up_seconds,
        "--export",
        directory,
    ]
    report = subprocess.check_output(
        list(map(str, command)), text=True, env=os.environ | {"BULLPEN_JAVA_OPTIONS": " ".join(JVM_OPTIONS)}
    )
    return sum(map(float, re.findall(r"^stage \d+ +([\d.]+) ns", report, re.MULTILINE))), read_row_counts(
        directory / "row-counts.tsv"
    )


def load_events(connection: duckdb.DuckDBPyConnection, workload: Workload, directory: Path) -> None:
    """Creates the table events: sorted, joined with the reference table, and with integers for strings and decimals."""
    write_table(
        directory / "listings.tsv",
        ((*listing, name) for name, listing in zip(workload.symbol_ids, workload.listings, strict=True)),
    )
    connection.execute(f"""
        create table listings as select *, (row_number() over ())::int as instrument from read_csv('{directory}/listings.tsv', header = false,
            columns = {{region: smallint, segment: smallint, tier: smallint, factor: smallint, name: varchar}});
        create table events as select *, (time // 1000000)::smallint as pane, price::bigint * volume as notional, coalesce(score, 0) as scoreOrZero
        from (select (row_number() over (order by nanos, "$sequence"))::int as sequence,
                ((nanos - min(nanos) over () // 1000000000 * 1000000000) // 1000)::int as time, instrument,
                round(price * {workload.price_units})::int as price, volume::smallint as volume, broker::smallint as broker, market::tinyint as market,
                flag::tinyint as flag, auction::tinyint as auction, score::double as score, region, segment, tier, factor
            from (select {TRADE_COLUMNS if workload.is_trades else MIX_COLUMNS}, "$sequence" from read_csv('{directory}/events.tsv', delim = '\t'))
            join listings using (name)) order by sequence""")


def run_jet(
    arguments: argparse.Namespace, connection: duckdb.DuckDBPyConnection, workload: Workload, directory: Path
) -> tuple[float, dict[str, int]]:
    columns = connection.execute(f"select {', '.join(JET_RECORD.names)} from events order by sequence").fetchnumpy()
    numpy.rec.fromarrays([columns[name] for name in JET_RECORD.names], JET_RECORD).tofile(directory / "events.bin")
    write_table(directory / "listings.tsv", workload.listings)
    write_table(
        directory / "queries.tsv",
        (
            (
                query.name,
                query.shape,
                ",".join(query.keys),
                ",".join(f"{name}={value}" for name, value in query.options.items()),
                ";".join(
                    " ".join((column, operator, *map(str, values))) for column, operator, values in query.conditions
                ),
            )
            for query in workload.queries
        ),
    )
    target = HOME / "tools/peers/target"
    command = [
        f"{os.environ['JAVA_HOME']}/bin/java",
        *JVM_OPTIONS,
        *JET_OPTIONS,
        "--class-path",
        f"{target}/classes:{target}/dependency/*",
        "io.bullpen.peers.JetBenchmark",
        directory,
        arguments.warm_up_seconds,
        arguments.seconds,
        arguments.port,
    ]
    return float(subprocess.check_output(list(map(str, command)))), read_row_counts(directory / "jet.tsv")


def write_table(output_file: Path, rows: Iterable[tuple]) -> None:
    output_file.write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))


def read_row_counts(input_file: Path) -> dict[str, int]:
    return {fields[0]: int(fields[1]) for fields in (line.split("\t") for line in input_file.read_text().splitlines())}


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/compare-peers", description=__doc__)
    parser.add_argument(
        "queries", type=Path, help="workloads/basic.sql, workloads/standard.sql, or the standard.sql of a mix"
    )
    parser.add_argument("--seconds", type=int, default=10, help="event time in all")
    parser.add_argument(
        "--warm-up-seconds", type=int, default=4, help="the part of it that Bullpen and Jet do not measure"
    )
    parser.add_argument("--port", type=int, default=9701, help="the loopback port of Jet's member")
    arguments = parser.parse_args()
    workload = Workload(arguments.queries)
    with tempfile.TemporaryDirectory(prefix="bullpen-peers-") as name:
        directory = Path(name)
        results = {"Bullpen": run_bullpen(arguments, directory)}
        connection = duckdb.connect(
            config={"memory_limit": "8GB", "temp_directory": name, "autoinstall_known_extensions": False}
        )
        connection.execute("set enable_progress_bar = false")
        load_events(connection, workload, directory)
        if workload.is_trades:
            results["Hazelcast Jet"] = run_jet(arguments, connection, workload, directory)
        cpu_seconds, row_counts = run_queries(connection, workload, arguments.seconds)
        results[f"DuckDB {duckdb.__version__}"] = (
            cpu_seconds * 1e9 / (arguments.seconds * EVENTS_PER_SECOND),
            row_counts,
        )

    own_nanos, expected = results["Bullpen"]
    for system, (nanos, row_counts) in results.items():
        print(
            f"{system:<14} {nanos:8.0f} ns per event, {nanos / own_nanos:5.1f} times Bullpen's; {sum(row_counts.values())} rows"
        )
    differences = [
        f"{system}: {query} has {row_counts[query]} rows, and {count} in Bullpen"
        for system, (_, row_counts) in results.items()
        for query, count in expected.items()
        if row_counts[query] != count
    ]
    if differences:
        raise SystemExit("\n".join(differences))


if __name__ == "__main__":
    main()
