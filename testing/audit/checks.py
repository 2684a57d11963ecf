"""Checks the recorded history against the promises. Each check returns a summary, or raises AssertionError."""

import json
from array import array
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import zip_longest

from clients import convert_row
from queries import HORIZON_MILLIS, find_definition, select_columns


def read_records(directory, topic):
    with open(directory / topic, "rb") as lines:
        for line in lines:
            partition, value = line.split(b" ", 1)
            yield int(partition), json.loads(value)


def read_results(directory, query_name):
    """Yields (event time, row, partition, revision)."""
    for partition, record in read_records(directory, f"bullpen.results.{query_name}"):
        row = tuple(convert_row(record))
        time = row[-2] - 1 if "change_time" in record else row[1] - ("window_end" in record)
        yield time, row, partition, record.get("revision", 0)


def check_results(directory, trades, query_name, start_times, is_dropped):
    """Compares each key's rows with the model, from the last of start_times that precedes the query's first row.

    A replacement and a drop must each take effect at one event time.
    """
    definition = find_definition(query_name)
    key_length = definition.key_length
    actual, partitions, spans = defaultdict(lambda: array("q")), {}, {}
    for time, row, partition, revision in read_results(directory, query_name):
        key = row[:key_length]
        actual[key].append(hash(row))
        assert partitions.setdefault(key, partition) == partition, f"key {key} is in two partitions"
        first, last = spans.get(revision, (time, time))
        spans[revision] = (min(first, time), max(last, time))
    if is_dropped and not spans:
        return "dropped before its first row"
    revisions = sorted(spans) or [0]
    for earlier, later in zip(revisions, revisions[1:], strict=False):
        assert spans[earlier][1] < spans[later][0], f"revisions {earlier} and {later} overlap: {spans}"
    switch_times = [spans[revision][0] for revision in revisions[1:]]
    end_millis = spans[revisions[-1]][1] if is_dropped else float("inf")

    first_millis = spans[revisions[0]][0] if spans else 0
    start_millis = max((time for time in start_times if time <= first_millis), default=first_millis)

    def list_expected_rows():
        rows = definition.model(trades, lambda time: revisions[bisect_right(switch_times, time)])
        return (row for time, row in rows if start_millis <= time <= end_millis)

    expected = defaultdict(lambda: array("q"))
    for row in list_expected_rows():
        expected[row[:key_length]].append(hash(row))
    wrong_keys = [key for key in actual.keys() | expected.keys() if actual[key] != expected[key]]
    if wrong_keys:
        key = min(wrong_keys)
        actual_rows = [row for _, row, _, _ in read_results(directory, query_name) if row[:key_length] == key]
        expected_rows = [row for row in list_expected_rows() if row[:key_length] == key]
        index = next(index for index, pair in enumerate(zip_longest(actual_rows, expected_rows)) if pair[0] != pair[1])
        rows = slice(max(0, index - 1), index + 2)
        raise AssertionError(
            f"{len(wrong_keys)} of {len(expected)} keys differ; {key} has {len(actual_rows)} rows instead of"
            f" {len(expected_rows)}, and at index {index} has {actual_rows[rows]} instead of {expected_rows[rows]}"
        )
    return f"{sum(map(len, actual.values()))} rows in {len(revisions)} revisions"


def assert_equal_counts(actual, expected):
    actual, expected = Counter(actual), Counter(expected)
    missing, extra = list(expected - actual), list(actual - expected)
    assert actual == expected, f"{len(missing)} missing, such as {missing[:3]}; {len(extra)} extra, such as {extra[:3]}"
    return f"{actual.total()} records"


def check_side_output(directory, topic, trades):
    actual = [(record["partition"], record["offset"]) for _, record in read_records(directory, topic)]
    return assert_equal_counts(actual, select_columns(trades, "partition", "offset"))


def check_errors(directory, trades, query_names):
    too_late = list(
        select_columns(trades[trades["time"] - trades["order_time"] > HORIZON_MILLIS], "partition", "offset")
    )
    records = [record for _, record in read_records(directory, "bullpen.errors") if record["query"] in query_names]
    actual = [(record["query"], record["partition"], record["offset"]) for record in records]
    return assert_equal_counts(actual, [(name, *row) for name in query_names if "revised" in name for row in too_late])


def check_reference_join(directory, trades, query_names, changes):
    """Each trade has one row, a symbol's versions never fall in event time, and all queries agree."""
    first_rows = None
    for name in query_names:
        rows = sorted((row for _, row, _, _ in read_results(directory, name)), key=lambda row: row[1:3])
        assert_equal_counts([row[2] for row in rows], trades["trade_id"][trades["trade_id"] % 16 == 0].tolist())
        versions = {}
        for symbol, time, _, version, sector in rows:
            if version is not None:
                sent = {"symbol": symbol, "sector": sector, "version": version, "is_deleted": False}
                assert changes[version] == sent, f"{name} joined {sent}, which was not sent"
                assert version >= versions.get(symbol, 0), f"{name}: the version of {symbol} falls at {time}"
                versions[symbol] = version
        first_rows = first_rows or rows
        assert_equal_counts(rows, first_rows)
    return f"{len(first_rows)} rows with {len({row[3] for row in first_rows})} versions"


def check_reference_table(rows, changes):
    last = {change["symbol"]: change for change in changes}.values()
    expected = [(row["symbol"], row["sector"], row["version"]) for row in last if not row["is_deleted"]]
    return assert_equal_counts(map(tuple, rows), expected)


def group_results(directory, query_name):
    rows_by_symbol = defaultdict(list)
    for _, row, _, _ in read_results(directory, query_name):
        rows_by_symbol[row[0]].append(row)
    return rows_by_symbol


def check_index(directory, query_name, rows):
    last_rows = [rows[-1] for rows in group_results(directory, query_name).values()]
    return assert_equal_counts(map(tuple, rows), [row for row in last_rows if row[-1] is not True])


def check_client(directory, path):
    """A client gets only committed rows, in order. A subscriber gets the last ones, and without conflation skips none."""
    kind, query_name = path.name.split(".")
    committed = group_results(directory, query_name)
    indexes = {row: index for rows in committed.values() for index, row in enumerate(rows)}
    last_indexes, row_count = {}, 0
    for line in path.read_text().split("\n")[:-1]:
        rows = json.loads(line)
        if rows is None:
            last_indexes = {}
        for row in map(tuple, rows or []):
            assert row in indexes, f"{row} was not committed"
            index, last_index = indexes[row], last_indexes.get(row[0], -1)
            if kind == "earliest" or (kind == "snapshot" and last_index >= 0):
                assert index == last_index + 1, f"{row} has index {index} and follows index {last_index}"
            assert index >= last_index + (kind != "lookup"), f"{row} has index {index} and follows index {last_index}"
            last_indexes[row[0]] = index
            row_count += 1
    for symbol, rows in committed.items():
        if kind != "lookup" and symbol.endswith("7") and (symbol in last_indexes or rows[-1][-1] is not True):
            assert last_indexes.get(symbol) == len(rows) - 1, f"the last row of {symbol} did not arrive: {rows[-1]}"
    assert row_count > 0, "no row arrived"
    return f"{row_count} rows"


def check_ranges(path, trades):
    lines = path.read_text().split("\n")[:-1]
    for start, end, groups, rows in map(json.loads, lines):
        selected = trades[(trades["time"] >= start) & (trades["time"] < end)]
        expected = {}
        for symbol, quantity, price in select_columns(selected, "symbol", "quantity", "price"):
            _, count, volume, _ = expected.get(symbol, (0, 0, 0, 0))
            expected[symbol] = (f"S{symbol}", count + 1, volume + quantity, price)
        assert_equal_counts(map(tuple, groups), expected.values())
        expected_rows = list(select_columns(selected[selected["price"] < 1000], "trade_id", "account"))
        assert list(map(tuple, rows)) == expected_rows, f"the rows from {start} to {end} differ"
    assert lines, "no range was read"
    return f"{len(lines)} ranges"
