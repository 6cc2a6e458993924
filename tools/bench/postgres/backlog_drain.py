#!/usr/bin/env python3
"""Drains a backlog into PostgreSQL, as `oxbow bench commit` does into the commit group.

A primary and four standbys run on this machine, and each commit is synced on a majority. Every
connection owns a range of keys and sends prepared batches, so there is neither a lock conflict nor
a total order. Every verdict and record on all five nodes is then compared with a serial execution.
"""

import argparse
import base64
import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

REPLICA_COUNT = 5
BATCH_SIZE = 1_000
INITIAL_STOCK = 1_000
STALE_MOVE_RATIO = 0.02
REQUEST_IDS_PER_CONNECTION = 1 << 32
MIN_BARCODE = 10**17
WAIT_TIMEOUT_SECONDS = 300
LOCATIONS = [f"{aisle}{bay:02}-{level}" for aisle in "ABCDEFGHIJKLMNOP" for bay in range(64) for level in range(1, 5)]
CONFIGURATION = """
listen_addresses = ''
fsync = on
synchronous_commit = on
shared_buffers = 4GB
wal_buffers = 64MB
work_mem = 128MB
max_wal_size = 16GB
checkpoint_timeout = 1h
random_page_cost = 1.1
plan_cache_mode = force_generic_plan
jit = off
"""

Row = tuple[int | str, ...]


@dataclass
class Backlog:
    """One connection's work, and the result of its serial execution."""

    keys: range
    initial_records: list[Row]
    requests: list[Row]
    verdicts: list[bool]
    final_records: list[Row]


def draw_zipf_ranks(generator: random.Random, rank_count: int) -> Iterator[int]:
    """Yields ranks from 0 with exponent 0.99, as the class ZipfSampler does."""
    lower, upper = 0.552**0.01, (rank_count + 0.5) ** 0.01
    while True:
        yield min(int((lower + generator.random() * (upper - lower)) ** 100 - 0.5), rank_count - 1)


def generate_reservations(options: argparse.Namespace, connection: int) -> Backlog:
    keys = range(connection * options.keys // options.connections, (connection + 1) * options.keys // options.connections)
    available = dict.fromkeys(keys, INITIAL_STOCK)
    backlog = Backlog(keys, list(available.items()), [], [], [])
    quantities = random.Random(f"{options.seed}/{connection}")
    # All connections draw one sequence of ranks, which the multiplier scatters over their ranges.
    for _, rank in zip(range(options.writes), draw_zipf_ranks(random.Random(options.seed), options.keys)):
        key = (rank + 1) * 618_033 % options.keys
        if key in available:
            quantity = quantities.randint(1, 5)
            backlog.requests.append((key, quantity))
            backlog.verdicts.append(available[key] >= quantity)
            if backlog.verdicts[-1]:
                available[key] -= quantity
    backlog.final_records.extend(available.items())
    return backlog


def generate_details(generator: random.Random) -> str:
    """Returns the text of a pallet of 300 to 2,048 bytes that compresses to 60%."""
    length = generator.randrange(274, 1_992)
    return base64.b64encode(generator.randbytes(length * 55 // 100)).decode().ljust(length, ".")


def generate_moves(options: argparse.Namespace, connection: int) -> Backlog:
    generator = random.Random(f"{options.seed}/{connection}")
    range_size = 9 * MIN_BARCODE // options.connections
    keys = range(MIN_BARCODE + connection * range_size, MIN_BARCODE + (connection + 1) * range_size)
    barcodes = generator.sample(keys, options.keys // options.connections)
    locations = {barcode: generator.choice(LOCATIONS) for barcode in sorted(barcodes)}
    details = [generate_details(generator) for _ in barcodes]
    backlog = Backlog(keys, list(zip(locations, locations.values(), details)), [], [], [])
    ranks = draw_zipf_ranks(generator, len(barcodes))
    for _ in range(options.writes // options.connections):
        barcode = generator.choice(barcodes) if generator.random() < 0.5 else barcodes[next(ranks)]
        source = "yard" if generator.random() < STALE_MOVE_RATIO else locations[barcode]
        target = generator.choice(LOCATIONS)
        backlog.requests.append((barcode, source, target))
        backlog.verdicts.append(source == locations[barcode])
        if backlog.verdicts[-1]:
            locations[barcode] = target
    backlog.final_records.extend(zip(locations, locations.values(), details))
    return backlog


WORKLOADS = {"reservations": generate_reservations, "moves": generate_moves}


def format_rows(rows: list[Row]) -> bytes:
    """Returns rows in the text format of COPY."""
    return "".join("\t".join(map(str, row)) + "\n" for row in rows).encode()


def write_backlog(options: argparse.Namespace, directory: Path, connection: int) -> tuple[int, dict[str, bytes]]:
    """Writes a connection's files. Returns its write count, and the expected hash of each query."""
    backlog = WORKLOADS[options.workload](options, connection)
    (directory / f"records-{connection:04}.tsv").write_bytes(format_rows(backlog.initial_records))
    ids = range(connection * REQUEST_IDS_PER_CONNECTION, (connection + 1) * REQUEST_IDS_PER_CONNECTION)
    requests = [(request_id, *request) for request_id, request in zip(ids, backlog.requests)]
    with (directory / f"backlog-{connection}.sql").open("w") as output:
        for start in range(0, len(requests), BATCH_SIZE):
            arrays = ("'{" + ",".join(map(str, column)) + "}'" for column in zip(*requests[start : start + BATCH_SIZE]))
            output.write(f"CALL decide_batch({', '.join(arrays)});\n")
    verdicts: list[Row] = [(request_id, int(accepted)) for request_id, accepted in zip(ids, backlog.verdicts)]
    rows_by_query = {
        f"SELECT request_id, accepted::int FROM verdict WHERE request_id BETWEEN {ids[0]} AND {ids[-1]}": verdicts,
        f"SELECT * FROM record WHERE id BETWEEN {backlog.keys[0]} AND {backlog.keys[-1]}": backlog.final_records,
    }
    return len(requests), {query: hashlib.sha256(format_rows(rows)).digest() for query, rows in rows_by_query.items()}


@dataclass
class Cluster:
    """Nodes that listen only on sockets in a private directory. Node 0 is the primary."""

    bin_directory: Path
    directory: Path

    def run_server_command(self, *command: str | Path) -> None:
        # PostgreSQL refuses to run as root.
        user = "nobody" if os.geteuid() == 0 else None
        subprocess.run(command, cwd=self.directory, user=user, stdout=subprocess.DEVNULL, check=True)

    def control_node(self, node: int, *arguments: str) -> None:
        self.run_server_command(self.bin_directory / "pg_ctl", "-w", "-t", str(WAIT_TIMEOUT_SECONDS), "-D", f"replica-{node}", *arguments)

    def start_node(self, node: int) -> None:
        server_options = f"-k '{self.directory}' -p {node + 1} -c cluster_name=replica-{node}"
        self.control_node(node, "-l", f"replica-{node}.log", "-o", server_options, "start")

    def configure_node(self, node: int, lines: str) -> None:
        with (self.directory / f"replica-{node}/postgresql.conf").open("a") as output:
            output.write(lines + "\n")

    def run_psql(self, node: int, *arguments: str | Path) -> bytes:
        connection = ["-h", str(self.directory), "-p", str(node + 1), "-U", "postgres"]
        command = [self.bin_directory / "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *connection, *arguments]
        return subprocess.check_output(command, cwd=self.directory)

    def wait_for_standbys(self, condition: str) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while int(self.run_psql(0, "-c", f"SELECT count(*) FROM pg_stat_replication WHERE {condition}")) < REPLICA_COUNT - 1:
            if time.monotonic() > deadline:
                raise TimeoutError(f"after {WAIT_TIMEOUT_SECONDS} s, a standby does not satisfy {condition}")
            time.sleep(0.1)

    def start_nodes(self, schema_file: Path, split_details: bool) -> None:
        if os.geteuid() == 0:
            shutil.chown(self.directory, "nobody")
        self.run_server_command(self.bin_directory / "initdb", "-D", "replica-0", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C")
        self.configure_node(0, CONFIGURATION)
        self.start_node(0)
        self.run_psql(0, "-v", f"split_details={split_details}", "-f", schema_file, "-c", "CREATE EXTENSION pg_prewarm", "-c", "VACUUM (FREEZE, ANALYZE)")
        self.control_node(0, "stop")
        for node in range(1, REPLICA_COUNT):
            self.run_server_command("cp", "-a", "replica-0", f"replica-{node}")
            self.run_server_command("touch", f"replica-{node}/standby.signal")
            self.configure_node(node, f"primary_conninfo = 'host=''{self.directory}'' port=1 user=postgres'")
        self.configure_node(0, f"synchronous_standby_names = 'ANY {REPLICA_COUNT // 2} (*)'")
        for node in range(REPLICA_COUNT):
            self.start_node(node)
        self.wait_for_standbys("sync_state = 'quorum' AND state = 'streaming'")
        for node in range(REPLICA_COUNT):
            self.run_psql(node, "-c", "SELECT pg_prewarm(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relpages > 0")
        subprocess.run(["sync", "--file-system", self.directory], check=True)

    def stop_nodes(self) -> None:
        for node in range(REPLICA_COUNT):
            if (self.directory / f"replica-{node}/postmaster.pid").exists():
                self.control_node(node, "-m", "immediate", "stop")

    def find_violations(self, query: str, expected_hash: bytes) -> list[str]:
        return [
            f"node {node} differs from the serial execution in: {query}"
            for node in range(REPLICA_COUNT)
            if hashlib.sha256(self.run_psql(node, "-c", f"COPY ({query} ORDER BY 1) TO STDOUT")).digest() != expected_hash
        ]

    def get_wal_bytes(self) -> int:
        return int(self.run_psql(0, "-c", "SELECT pg_current_wal_flush_lsn() - '0/0'"))


def run_benchmark(options: argparse.Namespace, cluster: Cluster) -> dict[str, object]:
    connections = range(options.connections)
    with ProcessPoolExecutor(min(options.connections, len(os.sched_getaffinity(0)))) as generators:
        backlogs = list(generators.map(partial(write_backlog, options, cluster.directory), connections))
    write_count = sum(count for count, _ in backlogs)
    expected = {query: digest for _, hashes in backlogs for query, digest in hashes.items()}
    cluster.start_nodes(Path(__file__).resolve().with_name(f"{options.workload}.sql"), options.split_details)
    with ThreadPoolExecutor(options.connections) as clients:
        start_wal_bytes = cluster.get_wal_bytes()
        start = time.monotonic()
        list(clients.map(lambda connection: cluster.run_psql(0, "-f", f"backlog-{connection}.sql"), connections))
        seconds = time.monotonic() - start
        end_wal_bytes = cluster.get_wal_bytes()
        cluster.wait_for_standbys(f"replay_lsn - '0/0' >= {end_wal_bytes}")
        violations = [each for found in clients.map(cluster.find_violations, expected, expected.values()) for each in found]
    for violation in violations:
        print(violation, file=sys.stderr)
    return {
        "benchmark": "postgres",
        "version": cluster.run_psql(0, "-c", "SHOW server_version").decode().strip(),
        "workload": options.workload,
        "split_details": options.split_details,
        "seed": options.seed,
        "connections": options.connections,
        "writes": write_count,
        "heal_seconds": round(seconds, 2),
        "verdicts_per_second": round(write_count / seconds),
        "wal_bytes_per_write": round((end_wal_bytes - start_wal_bytes) / write_count),
        "rejected_ratio": float(cluster.run_psql(0, "-c", "SELECT round(avg((NOT accepted)::int), 3) FROM verdict")),
        "violations": len(violations),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--bin-directory", type=Path, required=True, help="has initdb, pg_ctl and psql")
    parser.add_argument("--workload", choices=WORKLOADS, default="reservations", help="as in `oxbow bench commit`")
    parser.add_argument("--split-details", action="store_true", help="keeps the pallets' large fields in a table of their own")
    parser.add_argument("--connections", type=int, default=16, help="1 gives a total order")
    parser.add_argument("--writes", type=int, default=6_000_000, help="in all backlogs together")
    parser.add_argument("--keys", type=int, default=1_000_000, help="stock records or pallets")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="new on each run")
    parser.add_argument("--temp-dir", type=Path, default=tempfile.gettempdir(), help="needs up to 40 GB during the run")
    options = parser.parse_args()
    if not 1 <= options.connections <= min(options.writes, options.keys):
        parser.error(f"--connections is {options.connections}, expected 1 to the smaller of --writes and --keys")
    if not (options.bin_directory / "initdb").is_file():
        parser.error(f"--bin-directory {options.bin_directory} has no initdb")
    return options


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="postgres-", dir=options.temp_dir.resolve()) as directory:
        cluster = Cluster(options.bin_directory.resolve(), Path(directory))
        try:
            report = run_benchmark(options, cluster)
        finally:
            cluster.stop_nodes()
    print(json.dumps(report, separators=(",", ":")))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
