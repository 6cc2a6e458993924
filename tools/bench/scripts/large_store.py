#!/usr/bin/env python3
"""Measures an idle commit group on a store of `oxbow bench store`: new ids, restarts, digests and a backup.

The members link the store's files, so set TMPDIR to its file system. That needs room for one copy, the backup.
"""

import argparse
import json
import random
import re
import shutil
import time
import urllib.error
import uuid
from collections.abc import Callable
from pathlib import Path

from local_cluster import DEFAULT_COMMAND, Cluster, Json, Node, start_cluster

BATCH_SIZE = 1000
WRITE_COUNT = 60_000
RESTART_COUNT = 3
DIGEST_SECONDS = 15

# A member flushes its cache and samples its gauges within this time.
FLUSH_SECONDS = 7


def read_metric(node: Node, name: str) -> float:
    match = re.search(rf"^oxbow_{name}(?:_total)?(?:{{.*}})? (\S+)$", node.fetch_text("/metrics"), re.MULTILINE)
    if match is None:
        raise RuntimeError(f"{node.url} has no metric {name}")
    return float(match[1])


def commit_calls(node: Node, procedure: str, calls: list[Json]) -> None:
    session = str(uuid.uuid4())
    writes = [{"session": session, "sequence": index + 1, "procedure": procedure, "args": args} for index, args in enumerate(calls)]
    for start in range(0, len(writes), BATCH_SIZE):
        for result in node.send_request("/v1/writes/batch?wait_ms=30000", {"writes": writes[start : start + BATCH_SIZE]})["results"]:
            if result.get("status") != "committed":
                raise RuntimeError(f"{procedure} did not commit: {result}")


def measure_block_reads(node: Node, procedure: str, create_call: Callable[[], Json]) -> float:
    """Returns the blocks read for each write of a second round, whose predecessors are in the store."""
    read_counts = []
    for _ in range(2):
        commit_calls(node, procedure, [create_call() for _ in range(WRITE_COUNT)])
        time.sleep(FLUSH_SECONDS)
        read_counts.append(read_metric(node, "commit_store_block_reads") + read_metric(node, "commit_store_slow_reads"))
    return (read_counts[1] - read_counts[0]) / WRITE_COUNT


def measure_new_ids(node: Node, partitions: list[str]) -> Json:
    commit_calls(node, "receive_stock", [{"partition": name, "sku": "NEW", "quantity": 10**9} for name in partitions])
    return {
        "block_reads_per_new_reservation": measure_block_reads(
            node,
            "reserve_stock",
            lambda: {"partition": random.choice(partitions), "sku": "NEW", "reservation_id": str(uuid.uuid4()), "quantity": 1},
        ),
        "block_reads_per_new_pallet": measure_block_reads(
            node,
            "create_pallet",
            lambda: {"partition": random.choice(partitions), "pallet_id": str(random.randrange(10**17, 10**18)), "location": "A"},
        ),
        "metadata_bytes": read_metric(node, "commit_store_metadata_bytes"),
    }


def measure_restart(cluster: Cluster, name: str, partition: str) -> Json:
    """Times a killed member from its start until it is ready and has answered a linearizable scan."""
    cluster.run_command("fault", "kill", name)
    start_seconds = time.monotonic()
    cluster.run_command("fault", "restart", name)
    while True:
        try:
            cluster.nodes[name].fetch_text("/health/ready")
            if not cluster.nodes[name].send_request(f"/v1/records/{partition}?prefix=pallet/&limit=1&view=latest")["records"]:
                raise RuntimeError(f"{name} has no pallet in {partition}")
            break
        except (urllib.error.URLError, ConnectionError):
            time.sleep(0.05)
    seconds = time.monotonic() - start_seconds
    process_id = next(node["pid"] for node in cluster.fetch_status()["nodes"] if node["name"] == name)
    peak_kib = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]
    return {"seconds": round(seconds, 1), "max_rss_bytes": int(peak_kib) << 10}


def measure_backup(cluster: Cluster, name: str) -> Json:
    directory = Path(cluster.directory) / "measured-backup"
    start_seconds = time.monotonic()
    output = cluster.run_command("admin", "backup", str(directory), "--node", name, "--json")
    seconds = time.monotonic() - start_seconds
    shutil.rmtree(directory)
    return {"backup_bytes": json.loads(output.splitlines()[-1])["copied_bytes"], "backup_seconds": round(seconds, 1)}


def measure_digests(cluster: Cluster, name: str) -> Json:
    """Restarts the group with the shortest interval, which gives the highest pace of a pass."""
    cluster.run_command("cluster", "stop")
    cluster.run_command("cluster", "start", "--set=digest.interval_millis=1")
    counts = []
    for _ in range(2):
        time.sleep(DIGEST_SECONDS)
        counts.append([read_metric(cluster.nodes[name], metric) for metric in ("digest_matches", "digest_records")])
    matches, records = (round((later - earlier) / DIGEST_SECONDS) for earlier, later in zip(*counts))
    return {"digest_comparisons_per_second": matches, "digest_records_per_second": records}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path, help="the directory that `oxbow bench store --store DIR` creates in DIR")
    parser.add_argument("--sites", type=int, default=300, help="of that store; default: %(default)s")
    parser.add_argument("--command", default=DEFAULT_COMMAND, help="the oxbow command; default: this checkout's")
    options = parser.parse_args()
    partitions = [f"site-{index + 1:03}" for index in range(options.sites)]
    start_options = ["--sites", "0", "--no-witnesses", "--from", str(options.store)]
    with start_cluster(options.command, {"backup.interval_millis": 0}, start_options) as cluster:
        follower = next(name for name, node in cluster.nodes.items() if node.send_request("/v1/status")["leader"] != name)
        print(json.dumps(measure_new_ids(cluster.nodes[follower], partitions)), flush=True)
        print(json.dumps({"restarts": [measure_restart(cluster, follower, partitions[-1]) for _ in range(RESTART_COUNT)]}), flush=True)
        print(json.dumps(measure_backup(cluster, follower)), flush=True)
        print(json.dumps(measure_digests(cluster, follower)), flush=True)


if __name__ == "__main__":
    main()
