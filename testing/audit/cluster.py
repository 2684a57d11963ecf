"""Starts, signals and stops the processes of a cluster on loopback."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from contextlib import contextmanager

import psycopg

STORE_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret",
    "AWS_EC2_METADATA_DISABLED": "true",
}


def log(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(0.5)


class Node:
    def __init__(self, name, directory, command, java_options=""):
        self.name = name
        self.directory = directory / name
        self.command = [str(argument) for argument in command]
        self.environment = {**os.environ, **STORE_ENVIRONMENT, "BULLPEN_JAVA_OPTIONS": java_options}
        self.process = None

    def is_alive(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        self.directory.mkdir(exist_ok=True)
        with open(f"{self.directory}.log", "ab") as output:
            self.process = subprocess.Popen(
                self.command, cwd=self.directory, env=self.environment, stdout=output, stderr=output
            )

    def stop(self, signal_number=signal.SIGKILL):
        if self.process is not None:
            self.process.send_signal(signal_number)
            self.process.wait(timeout=120)
            self.process = None

    def erase_disk(self):
        shutil.rmtree(self.directory)

    @contextmanager
    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)


class Cluster:
    """Uses the 50 ports from options.base_port on."""

    def __init__(self, options):
        self.options = options
        self.directory = options.directory
        self.broker_ports = [options.base_port + 10 + 2 * index for index in range(options.brokers)]
        self.sql_ports = [options.base_port, options.base_port + 3]
        self.kafka = ",".join(f"127.0.0.1:{port}" for port in self.broker_ports)
        self.store_port = options.base_port + 40
        self.store = self.create_store() if options.store == "s3" else None
        self.state_options = []
        if self.store:
            endpoint = f"http://127.0.0.1:{self.store_port}"
            self.state_options = ["--state-url", f"s3://state/audit?region=us-east-1&endpoint={endpoint}"]
        self.brokers = [self.create_broker(index) for index in range(options.brokers)]
        self.coordinators = [self.create_coordinator(index) for index in range(len(self.sql_ports))]
        self.workers = [self.create_worker(index) for index in range(options.workers)]

    def create_node(self, role, index, arguments, heap_megabytes):
        name = f"{role}-{index}"
        command = [self.options.bullpen, role, "--data-dir", self.directory / name, *arguments]
        return Node(name, self.directory, command, f"-Xms128m -Xmx{heap_megabytes}m")

    def create_broker(self, index):
        quorum = ",".join(f"{number + 1}@127.0.0.1:{port + 1}" for number, port in enumerate(self.broker_ports))
        port = self.broker_ports[index]
        arguments = [f"--id={index + 1}", f"--port={port}", f"--controller-port={port + 1}", f"--quorum={quorum}"]
        return self.create_node("broker", index, [*arguments, "--sync=false"], 768)

    def list_node_options(self, name, port):
        return [f"--id={name}", f"--port={port}", f"--kafka={self.kafka}", "--kafka-timeout=180s", *self.state_options]

    def create_coordinator(self, index):
        port = self.sql_ports[index]
        arguments = self.list_node_options(f"coordinator-{index}", port + 2)
        return self.create_node(
            "coordinator", index, [*arguments, f"--sql-port={port}", f"--http-port={port + 1}"], 768
        )

    def create_worker(self, index):
        options = self.options
        arguments = self.list_node_options(f"worker-{index}", options.base_port + 20 + index)
        memory = f"--memory={options.heap_megabytes + options.page_megabytes}m"
        arguments += [f"--threads={options.threads}", memory, "--warm-up-limit=3s"]
        return self.create_node("worker", index, arguments, options.heap_megabytes)

    def create_store(self):
        identities = self.directory / "identities.json"
        credentials = [{"accessKey": "test", "secretKey": "test-secret"}]
        identities.write_text(
            json.dumps({"identities": [{"name": "test", "actions": ["Admin"], "credentials": credentials}]})
        )
        directory = self.directory / "store"
        command = [os.environ.get("WEED", "weed"), "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
        command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
        command += ["-volume.minFreeSpace=0", "-s3", f"-s3.config={identities}", "-s3.port.iceberg=0"]
        command += [f"-s3.localSocket={directory}/s3.sock", f"-filer.localSocket={directory}/filer.sock"]
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            port = self.store_port + 2 * index
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        return Node("store", self.directory, command)

    def create_bucket(self):
        url = f"http://127.0.0.1:{self.store_port}/state"
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", "test:test-secret", "--request", "PUT", url]
        return subprocess.run(command, capture_output=True).returncode == 0

    def list_nodes(self):
        return [*self.workers, *self.coordinators, *self.brokers, *([self.store] if self.store else [])]

    def start(self):
        for node in self.list_nodes():
            node.start()
        if self.store:
            wait_until(self.create_bucket, 90, "the bucket")
        wait_until(self.find_leader, 240, "a leader with a worker")

    def stop(self):
        for node in self.list_nodes():
            node.stop()

    def find_leader(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node, port in zip(self.coordinators, self.sql_ports, strict=True):
            try:
                opener.open(f"http://127.0.0.1:{port + 1}/ready", timeout=2).close()
                return node
            except OSError:
                continue
        return None

    def connect(self, random, reads_locally=False):
        return psycopg.connect(
            host="127.0.0.1",
            port=random.choice(self.sql_ports),
            user="audit",
            dbname="bullpen",
            autocommit=True,
            connect_timeout=3,
            options="-c statement_timeout=60s" + (" -c local_reads=on" if reads_locally else ""),
            row_factory=psycopg.rows.dict_row,
        )

    def run_command(self, *arguments):
        command = [self.options.bullpen, *map(str, arguments), "--kafka", self.kafka]
        environment = {**os.environ, **STORE_ENVIRONMENT, "BULLPEN_JAVA_OPTIONS": f"-Xmx{self.options.verify_heap}"}
        result = subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True)
        return result.returncode == 0, (result.stderr + result.stdout).strip()
