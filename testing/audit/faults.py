"""Injects faults and changes queries, on two threads, so that they overlap at random."""

import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster import log
from queries import DEFINITIONS, find_definition


class Session:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)

    def try_execute(self, sql):
        """Returns the rows, or None if the statement has failed or its outcome is unknown."""
        start_time = time.monotonic()
        try:
            with self.cluster.connect(self.random) as connection:
                cursor = connection.execute(sql)
                rows = cursor.fetchall() if cursor.description else []
            outcome = "done"
        except psycopg.Error as error:
            rows, outcome = None, f"{error.sqlstate} {str(error).splitlines()[0][:300]}"
        if not sql.startswith(("SHOW", "SELECT")):
            log(f"{sql.split(' AS SELECT')[0][:110]}: {outcome} after {time.monotonic() - start_time:.1f} s")
        return rows

    def execute(self, sql):
        deadline = time.monotonic() + 180
        while (rows := self.try_execute(sql)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no success in 180 s: {sql}")
            time.sleep(1)
        return rows


class QueryChanger(Session):
    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self.revisions = {}
        self.dropped_names = set()
        self.failure_path = cluster.directory / "fail"
        self.state_counts = Counter()
        self.states = {}

    def format_statement(self, verb, name, options):
        sql = find_definition(name).format_sql(self.revisions[name], self.failure_path)
        return f"{verb.format(name)} WITH ({options}) AS {sql}"

    def create_query(self, name):
        self.revisions[name] = 0
        options = "'start' = 'earliest', 'admission' = 'force', 'partitions' = '3'"
        self.execute(self.format_statement("CREATE QUERY IF NOT EXISTS {}", name, options))

    def replace_query(self, name, options):
        self.try_execute(self.format_statement("CREATE OR REPLACE QUERY {}", name, f"'admission' = 'force', {options}"))

    def poll_queries(self):
        queries = self.try_execute("SHOW QUERIES") or []
        for query in queries:
            if self.states.get(query["name"]) != query["state"]:
                self.states[query["name"]] = query["state"]
                self.state_counts[query["state"]] += 1
                if query["state"] in ("isolated", "suspended", "failed", "failing"):
                    log(f"{query['name']} is {query['state']}: {query['detail']}")
        return queries

    def resume_query(self, name):
        self.try_execute(f"ALTER QUERY {name} RESUME WITH ('max-state' = 'unlimited')")

    def change_query(self):
        for query in self.poll_queries():
            if query["state"] in ("suspended", "failed") and self.random.random() < 0.4:
                self.resume_query(query["name"])
        names = sorted(self.revisions.keys() - self.dropped_names)
        name = self.random.choice(names)
        action = self.random.choice(self.cluster.options.changes)
        if action == "suspend":
            self.replace_query(name, "'max-state' = '1 KB'")
        elif action == "replace" and find_definition(name).has_revisions():
            self.revisions[name] += self.random.choice((1, 3))
            self.replace_query(name, "'max-state' = 'unlimited'")
        elif action == "replace":
            strategy = self.random.choice(("auto", "key", "two-phase", "single"))
            self.replace_query(name, f"'partitioning' = '{strategy}'")
        elif action == "create" and len(names) < len(DEFINITIONS) + 4:
            self.create_query(f"{self.random.choice(sorted(DEFINITIONS))}_{len(self.revisions)}")
        elif action == "drop" and not name.endswith("_0"):
            self.dropped_names.add(name)
            self.execute(f"DROP QUERY IF EXISTS {name}")
        elif action == "rescale":
            options = self.cluster.options
            parallelism = self.random.choice(["auto", *range(1, options.workers * options.threads + 1)])
            replicas = self.random.choice(("auto", 1, 2))
            self.try_execute(f"ALTER TABLE trades SET ('parallelism' = '{parallelism}', 'replicas' = '{replicas}')")


class FaultInjector(Session):
    """Each method inject_KIND injects a fault, and repairs it before it returns."""

    def __init__(self, cluster, seed, cost):
        super().__init__(cluster, seed)
        self.cost = cost
        self.backups = []
        self.backup_executor = ThreadPoolExecutor(1)
        self.counts = Counter()
        self.pending_kinds = []

    @classmethod
    def list_kinds(cls):
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def run_next_fault(self):
        if not self.pending_kinds:
            kinds = [kind for kind in self.cluster.options.faults if self.cluster.store or "store" not in kind]
            self.pending_kinds = self.random.sample(kinds, len(kinds))
        kind = self.pending_kinds.pop()
        log(f"fault: {kind}")
        self.counts[kind] += 1
        getattr(self, f"inject_{kind}")()

    def sleep(self, max_seconds):
        time.sleep(self.random.uniform(0.2, max_seconds))

    def choose_worker(self):
        return self.random.choice(self.cluster.workers)

    def choose_leader(self):
        return self.cluster.find_leader() or self.cluster.coordinators[0]

    def restart_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            log(f"sending signal {signal_number} to {node.name}")
            node.stop(signal_number)
            self.sleep(2)
        self.sleep(4)
        for node in nodes:
            if node not in self.cluster.brokers and node is not self.cluster.store:
                node.erase_disk()
            node.start()

    def pause_node(self, node):
        log(f"pausing {node.name}")
        with node.pause():
            self.sleep(8)

    def throttle_node(self, node):
        log(f"throttling {node.name}")
        for _ in range(35):
            with node.pause():
                time.sleep(0.27)
            time.sleep(0.03)

    def inject_kill_worker(self):
        self.restart_nodes([self.choose_worker()])

    def inject_kill_two_workers(self):
        self.restart_nodes(self.random.sample(self.cluster.workers, 2))

    def inject_terminate_worker(self):
        self.restart_nodes([self.choose_worker()], signal.SIGTERM)

    def inject_pause_worker(self):
        self.pause_node(self.choose_worker())

    def inject_slow_worker(self):
        self.throttle_node(self.choose_worker())

    def inject_kill_leader(self):
        self.restart_nodes([self.choose_leader()])

    def inject_pause_leader(self):
        self.pause_node(self.choose_leader())

    def inject_kill_coordinators(self):
        self.restart_nodes(self.cluster.coordinators)

    def inject_kill_worker_and_leader(self):
        self.restart_nodes([self.choose_worker(), self.choose_leader()])

    def inject_kill_broker(self):
        self.restart_nodes([self.random.choice(self.cluster.brokers)])

    def inject_pause_broker(self):
        self.pause_node(self.random.choice(self.cluster.brokers))

    def inject_slow_broker(self):
        self.throttle_node(self.random.choice(self.cluster.brokers))

    def inject_kill_store_and_worker(self):
        self.restart_nodes([self.cluster.store, self.choose_worker()])

    def inject_pause_store(self):
        self.pause_node(self.cluster.store)

    def inject_costly_rows(self):
        """For 0.5 s, each costly query needs twice the time of all threads. A worker may then fail."""
        options = self.cluster.options
        self.cost.value = max(1, 2_000_000 * options.workers * options.threads // options.rate)
        time.sleep(0.5)
        self.cost.value = 0
        self.sleep(5)
        if self.random.random() < 0.5:
            self.inject_kill_worker()

    def inject_failing_function(self):
        failure_path = self.cluster.directory / "fail"
        failure_path.touch()
        self.cost.value = -1
        time.sleep(0.3)
        self.cost.value = 0
        time.sleep(6)
        failure_path.unlink()

    def inject_backup(self):
        """Returns at once, so that the backup overlaps other faults."""
        self.backup_executor.submit(self.write_backup, self.cluster.directory / f"backup-{self.counts['backup']}")

    def write_backup(self, directory):
        directory.mkdir()
        has_passed, output = self.cluster.run_command("backup", directory, *self.cluster.state_options)
        log(f"backup: {output}")
        if has_passed:
            self.backups.append(directory)
