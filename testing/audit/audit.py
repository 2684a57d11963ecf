"""Runs queries on real processes under faults and query changes, and checks what the clients have received.

Needs the packages confluent-kafka, psycopg and numpy; for --store s3, also curl and SeaweedFS, which WEED names.
"""

import argparse
import json
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import checks
import clients
import feed
from cluster import Cluster, log, wait_until
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from faults import FaultInjector, QueryChanger
from queries import DEFINITIONS, FUNCTIONS_SOURCE, SCHEMA, find_definition

SOURCE_DIRECTORY = Path(__file__).resolve().parent
# Forked processes inherit this, because its trades are too large to pass as arguments.
pending_checks = {}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    split_list = partial(str.split, sep=",")
    parser.add_argument("directory", type=lambda text: Path(text).resolve(), help="a new directory for data and logs")
    parser.add_argument("--base-port", type=int, required=True, help="the first of 50 ports")
    parser.add_argument("--bullpen", default=str(SOURCE_DIRECTORY.parents[1] / "bullpen"), help="the launcher")
    for name, default, description in (
        ("seed", 1, "fixes the order of faults and changes, but not their timing"),
        ("seconds", 180, "the duration of the feed"),
        ("rate", 10_000, "trades per second"),
        ("feeds", 1, "producer processes"),
        ("partitions", 6, "source partitions"),
        ("accounts", 1_000_000, "keys of the largest state"),
        ("brokers", 1, "brokers"),
        ("workers", 3, "workers"),
        ("threads", 2, "threads per worker"),
        ("heap-megabytes", 768, "heap per worker"),
        ("page-megabytes", 512, "memory for state per worker; less makes it page"),
        ("fault-interval", 8, "mean seconds between faults"),
        ("change-interval", 4, "mean seconds between changes of queries"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    parser.add_argument("--store", choices=("kafka", "s3"), default="kafka", help="where checkpoints go")
    parser.add_argument("--table-options", default="'checkpoint-interval' = '3 s'", help="for ALTER TABLE trades SET")
    parser.add_argument("--faults", type=split_list, default=",".join(FaultInjector.list_kinds()), help="kinds")
    parser.add_argument(
        "--changes", type=split_list, default="suspend,replace,replace,create,drop,rescale", help="kinds"
    )
    parser.add_argument("--restore", action="store_true", help="finally restore the last backup, and check again")
    parser.add_argument("--verify-queries", help="the queries that bullpen verify compares, instead of all")
    parser.add_argument("--verify-heap", default="3g", help="the heap of bullpen verify")
    parser.add_argument("--verify-keys", default="1", help="the fraction of keys that bullpen verify compares")
    return parser.parse_args()


def run_check(name):
    try:
        return True, pending_checks[name]()
    except (AssertionError, OSError) as failure:
        return False, str(failure)


class Audit:
    def __init__(self, options):
        self.options = options
        self.directory = options.directory
        self.cluster = Cluster(options)
        self.cost = multiprocessing.Value("i", 0, lock=False)
        self.changer = QueryChanger(self.cluster, options.seed)
        self.injector = FaultInjector(self.cluster, -options.seed, self.cost)
        self.processes = []
        self.failures = []
        self.peaks = Counter()

    def start_process(self, target, *arguments):
        process = multiprocessing.Process(target=target, args=arguments, daemon=True)
        process.start()
        self.processes.append(process)
        return process

    def create_admin(self):
        return AdminClient({"bootstrap.servers": self.cluster.kafka, "log_level": 0})

    def create_objects(self):
        admin = self.create_admin()
        replica_count = min(3, self.options.brokers)
        settings = {"min.insync.replicas": str(replica_count // 2 + 1)}
        topics = [
            NewTopic("trades", self.options.partitions, replica_count, config=settings),
            NewTopic("securities", 2, replica_count, config={**settings, "cleanup.policy": "compact"}),
        ]
        for future in admin.create_topics(topics).values():
            future.result()
        tools, jar = Path(os.environ["JAVA_HOME"]) / "bin", self.directory / "functions.jar"
        source = self.directory / "AuditFunctions.java"
        source.write_text(FUNCTIONS_SOURCE)
        subprocess.run([tools / "javac", source], check=True)
        subprocess.run([tools / "jar", "cf", jar, "-C", self.directory, "AuditFunctions.class"], check=True)
        for statement in SCHEMA.format(jar=jar).split(";"):
            self.changer.execute(" ".join(statement.split()))
        self.changer.execute(f"ALTER TABLE trades SET ({self.options.table_options})")
        for name in DEFINITIONS:
            self.changer.create_query(f"{name}_0")
        for name in clients.INDEXED_QUERIES:
            self.changer.execute(f"CREATE INDEX {name}_index ON {name} (symbol)")

    def restart_exited_nodes(self):
        for node in self.cluster.list_nodes():
            if not node.is_alive():
                self.failures.append(f"{node.name} exited by itself with status {node.process.returncode}")
                log(self.failures[-1])
                node.start()

    def sample_tasks(self):
        tasks = self.injector.try_execute("SHOW TASKS") or []
        for name in ("state_bytes", "paged_bytes"):
            self.peaks[name] = max(self.peaks[name], sum(task.get(name) or 0 for task in tasks))

    def run_faults(self):
        stop_event = threading.Event()

        def change_queries():
            while not stop_event.wait(self.changer.random.uniform(0, 2 * self.options.change_interval)):
                self.changer.change_query()

        with ThreadPoolExecutor() as executor:
            changes = executor.submit(change_queries)
            try:
                deadline = time.monotonic() + self.options.seconds
                time.sleep(15)
                while time.monotonic() < deadline:
                    self.restart_exited_nodes()
                    self.sample_tasks()
                    self.injector.run_next_fault()
                    self.injector.sleep(2 * self.options.fault_interval)
            finally:
                stop_event.set()
            changes.result()

    def wait_for_output(self, end_time):
        """Releases the last rows, resumes stopped queries, and waits until all have committed their output."""
        time.sleep(max(0, end_time.timestamp() - time.time()))
        self.changer.execute(f"ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '{end_time:%Y-%m-%d %H:%M:%S}'")
        incomplete = []

        def is_complete():
            self.restart_exited_nodes()
            queries = self.changer.poll_queries()
            incomplete.clear()
            for query in queries:
                is_stopped = query["state"] in ("suspended", "failed")
                if is_stopped:
                    self.changer.resume_query(query["name"])
                if is_stopped or (query["committed_time"] or datetime.min).replace(tzinfo=UTC) < end_time:
                    incomplete.append(query)
            return queries and not incomplete

        try:
            wait_until(is_complete, 240, "complete output")
        except TimeoutError as failure:
            self.failures.append(
                f"{failure}: {[(query['name'], query['state'], query['detail']) for query in incomplete]}"
            )
        log(f"the output is complete {time.time() - end_time.timestamp():.0f} s after the feed's end")

    def run_checks(self, checks_by_name):
        self.stop_engine()
        pending_checks.clear()
        pending_checks.update(checks_by_name)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            names_by_future = {executor.submit(run_check, name): name for name in pending_checks}
            for future in as_completed(names_by_future):
                name, (has_passed, text) = names_by_future[future], future.result()
                log(f"{'passed' if has_passed else 'FAILED'} {name}: {text}")
                if not has_passed:
                    self.failures.append(f"{name}: {text}")
                elif match := re.match(r"(\d+) rows in", text):
                    self.peaks["compared_rows"] += int(match[1])

    def run_verifier(self, command, *arguments):
        has_passed, output = self.cluster.run_command(command, *arguments)
        assert has_passed, output[-1000:]
        return next(line for line in output.splitlines() if line.startswith(("Compared", "OK")))

    def verify_output(self):
        selection = ["--query", self.options.verify_queries] if self.options.verify_queries else []
        return self.run_verifier("verify", "--sample-keys", self.options.verify_keys, *selection)

    def check_acknowledgements(self, classified_trades):
        consumer = Consumer({"bootstrap.servers": self.cluster.kafka, "group.id": "audit", "log_level": 0})
        for partition in range(self.options.partitions):
            sent_count = sum(int((trades["partition"] == partition).sum()) for trades in classified_trades)
            end_offset = consumer.get_watermark_offsets(TopicPartition("trades", partition), timeout=60)[1]
            if end_offset != sent_count:
                self.failures.append(f"partition {partition} ends at {end_offset}, but {sent_count} were acknowledged")
        consumer.close()

    def select_rows(self, table):
        return [clients.convert_row(row) for row in self.changer.execute(f"SELECT * FROM {table}")]

    def stop_engine(self):
        for node in self.cluster.workers + self.cluster.coordinators:
            node.stop()

    def check_history(self, topics, accepted, late, rejected):
        changer = self.changer
        names = sorted(changer.revisions.keys() - changer.dropped_names)
        changes = json.loads((self.directory / "securities.json").read_text())
        listed_names = [query["name"] for query in changer.execute("SHOW QUERIES")]
        joins = [name for name in names if name.startswith("enriched")]
        checks_by_name = {
            name: partial(checks.check_results, topics, accepted, name, [0], name in changer.dropped_names)
            for name in changer.revisions
            if find_definition(name).model
        } | {
            "statements": partial(checks.assert_equal_counts, listed_names, names),
            "ranges": partial(checks.check_ranges, self.directory / "clients" / "ranges", accepted),
            "late": partial(checks.check_side_output, topics, "bullpen.late.trades", late),
            "rejected": partial(checks.check_side_output, topics, "bullpen.rejected.trades", rejected),
            "errors": partial(checks.check_errors, topics, accepted, names),
            "reference join": partial(checks.check_reference_join, topics, accepted, joins, changes),
            "reference table": partial(checks.check_reference_table, self.select_rows("securities"), changes),
        }
        for name in clients.INDEXED_QUERIES:
            checks_by_name[f"{name}_index"] = partial(
                checks.check_index, topics, name, self.select_rows(f"{name}_index")
            )
        for path in sorted((self.directory / "clients").glob("*.*")):
            checks_by_name[path.name] = partial(checks.check_client, topics, path)
        checks_by_name = {
            "bullpen verify": self.verify_output,
            "bullpen audit": partial(self.run_verifier, "audit"),
        } | checks_by_name
        self.run_checks(checks_by_name)

    def check_restore(self, accepted, end_time):
        """Restores in place, kills a worker during the replay, and expects the rows from the backup's times on."""
        admin = self.create_admin()

        def list_topics():
            return [name for name in admin.list_topics(timeout=60).topics if name.startswith("bullpen.")]

        for future in admin.delete_topics(list_topics()).values():
            future.result()
        wait_until(lambda: not list_topics(), 60, "the deletion of the topics")
        has_passed, output = self.cluster.run_command("restore", self.injector.backups[-1], *self.cluster.state_options)
        log(output)
        if not has_passed:
            self.failures.append(f"restore: {output}")
            return
        start_times = [clients.convert_value(f"{text}Z") for text in re.findall(r" from (\d.*\d)", output)]
        topics, stop_event = self.directory / "restored-topics", multiprocessing.Event()
        recorder = self.start_process(clients.record_topics, self.cluster.kafka, topics, stop_event)
        for node in self.cluster.workers + self.cluster.coordinators:
            node.start()
        names = [query["name"] for query in self.changer.execute("SHOW QUERIES")]
        self.injector.sleep(10)
        self.injector.inject_kill_worker()
        self.wait_for_output(end_time)
        stop_event.set()
        recorder.join()
        self.run_checks(
            {"restored bullpen verify": self.verify_output}
            | {
                f"restored {name}": partial(checks.check_results, topics, accepted, name, start_times, False)
                for name in names
                if find_definition(name).model
            }
        )

    def run(self):
        options, cluster = self.options, self.cluster
        cluster.start()
        self.create_objects()
        topics, stop_recorder, stop_feed = self.directory / "topics", multiprocessing.Event(), multiprocessing.Event()
        recorder = self.start_process(clients.record_topics, cluster.kafka, topics, stop_recorder)
        (self.directory / "clients").mkdir()
        readers = [self.start_process(clients.record_lookups, cluster, name) for name in ("best_0", "bars_0")]
        for name, kind in (
            ("best_0", "snapshot"),
            ("bars_0", "snapshot"),
            ("bars_0", "earliest"),
            ("positions_0", "conflated"),
        ):
            readers.append(self.start_process(clients.record_subscription, cluster, name, kind))
        readers.append(self.start_process(clients.record_ranges, cluster))
        feeds = [self.start_process(feed.send_securities, options, cluster.kafka, stop_feed)]
        for instance in range(options.feeds):
            feeds.append(self.start_process(feed.send_trades, options, cluster.kafka, instance, self.cost, stop_feed))
        self.run_faults()
        stop_feed.set()
        end_time = datetime.fromtimestamp((time.time() + 4) // 2 * 2, UTC)
        for process in feeds:
            process.join()
            assert process.exitcode == 0, "a feed has failed"
        self.wait_for_output(end_time)
        self.injector.backup_executor.shutdown()
        stop_recorder.set()
        recorder.join()
        accepted, late, rejected = classified_trades = feed.classify_trades(self.directory)
        self.check_acknowledgements(classified_trades)
        self.check_history(topics, accepted, late, rejected)
        for process in readers:
            process.kill()
        if options.restore and self.injector.backups:
            self.check_restore(accepted, end_time)
        log(f"{sum(map(len, classified_trades))} trades; {dict(self.peaks)}; {self.injector.counts.total()} faults")
        log(f"changes of state: {dict(self.changer.state_counts)}")


def main():
    options = parse_options()
    options.directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    audit = Audit(options)
    try:
        audit.run()
    finally:
        for process in audit.processes:
            process.kill()
        audit.cluster.stop()
    for failure in audit.failures:
        log(f"FAILURE {failure}")
    log(f"{len(audit.failures)} failures")
    sys.exit(bool(audit.failures))


if __name__ == "__main__":
    main()
