#!/usr/bin/env python3
"""Measures what a return from behind the retained log costs, for a given amount of stored data.

site-001 stores --records records of 1 KB, of which --changes are rewritten during each outage. The
script uses only the CLI, HTTP and /proc, so it runs against any release. It prints a line of JSON
for each part, and fails if a node then has a wrong record.
"""

import argparse
import base64
import json
import os
import random
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from local_cluster import DEFAULT_COMMAND, Cluster, Json, start_cluster

PARTITION = "site-001"
MEMBERS = [f"hq-{number}" for number in range(1, 6)]
SITE_NODES = [f"site-001-{letter}" for letter in "abc"]
OTHER_SITE_NODES = [f"site-002-{letter}" for letter in "abc"]
SETTINGS = {"log.retention_bytes": 1 << 20}
TIMEOUT_SECONDS = 600
IDLE_BYTES_PER_SECOND = 1_000_000


def wait_until(condition: Callable[[], bool], interval_seconds: float = 0.05) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no result within {TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)


class CatchUpRun:
    def __init__(self, cluster: Cluster, record_count: int, change_count: int) -> None:
        self.cluster = cluster
        self.record_count = record_count
        self.change_count = change_count
        self.texts_by_key: dict[str, str] = {}
        self.import_count = 0
        self.process_ids = self.fetch_process_ids()
        self.import_records(PARTITION, range(record_count))
        self.wait_for_csn(SITE_NODES, self.fetch_highest_csn())
        cluster.run_command("fault", "delay", "sites", "50ms")
        cluster.run_command("fault", "throttle", "sites", "20mbit")

    def import_records(self, partition: str, indexes: Iterable[int]) -> None:
        self.import_count += 1
        path = Path(self.cluster.directory, "records.jsonl")
        with path.open("w") as output:
            for index in indexes:
                key, text = f"item/{index:09}", base64.b64encode(random.randbytes(600)).decode() + "x" * 200
                print(json.dumps({"key": key, "value": {"text": text}}), file=output)
                if partition == PARTITION:
                    self.texts_by_key[key] = text
        self.cluster.run_command("import", str(path), "--partition", partition, "--run", f"run-{self.import_count}")
        path.unlink()

    def fetch_process_ids(self) -> dict[str, int]:
        return {node["name"]: node["pid"] for node in self.cluster.fetch_status()["nodes"]}

    def fetch_status(self, name: str) -> Json:
        try:
            return self.cluster.nodes[name].send_request("/v1/status")
        except OSError:
            return {"ready": False, "csn": 0}

    def fetch_highest_csn(self) -> int:
        return max(self.fetch_status(name)["csn"] for name in MEMBERS)

    def wait_for_csn(self, names: list[str], csn: int) -> None:
        wait_until(lambda: all((status := self.fetch_status(name))["ready"] and status["csn"] >= csn for name in names))

    def change_records(self) -> None:
        self.import_records(PARTITION, random.sample(range(self.record_count), self.change_count))

    def measure_use(self, names: list[str]) -> Counter[str]:
        """Sums the counters of the nodes' processes. Reads include sockets and the page cache."""
        use: Counter[str] = Counter()
        for name in names:
            directory = Path("/proc", str(self.process_ids[name]))
            io = dict(re.findall(r"(\w+): (\d+)", (directory / "io").read_text()))
            stat = (directory / "stat").read_text().rsplit(")", 1)[1].split()
            use["read_bytes"] += int(io["rchar"])
            use["written_bytes"] += int(io["write_bytes"])
            use["cpu_millis"] += (int(stat[11]) + int(stat[12])) * 1000 // os.sysconf("SC_CLK_TCK")
        return use

    def sum_metric(self, names: list[str], metric: str) -> int:
        texts = (self.cluster.nodes[name].fetch_text("/metrics") for name in names)
        pattern = re.compile(rf"^\w*{metric}\w*(?:{{.*}})? (\S+)$", re.MULTILINE)
        return round(sum(float(value) for text in texts for value in pattern.findall(text)))

    def wait_for_idle_disks(self, names: list[str]) -> None:
        """Keeps the compaction of the load out of the measurement."""

        def is_idle() -> bool:
            start_bytes = self.measure_use(names)["written_bytes"]
            time.sleep(3)
            return self.measure_use(names)["written_bytes"] - start_bytes < 3 * IDLE_BYTES_PER_SECOND

        wait_until(is_idle)

    def measure_return(self, senders: list[str], receivers: list[str], fault: list[str], is_restart: bool) -> Json:
        counted = [] if is_restart else receivers
        self.wait_for_idle_disks(senders + counted)
        csn = self.fetch_highest_csn()
        sender_use, receiver_use = self.measure_use(senders), self.measure_use(counted)
        sent_bytes = self.sum_metric(senders, "link_sent_bytes")
        snapshot_count = self.sum_metric(counted, "site_installed_snapshots")
        self.cluster.run_command("fault", *fault)
        start = time.monotonic()
        self.wait_for_csn(receivers, csn)
        result = {
            "seconds": round(time.monotonic() - start, 2),
            "sent_bytes": self.sum_metric(senders, "link_sent_bytes") - sent_bytes,
            "snapshots": self.sum_metric(receivers, "site_installed_snapshots") - snapshot_count,
            "senders": self.measure_use(senders) - sender_use,
        }
        if is_restart:
            self.process_ids = self.fetch_process_ids()
        result["receivers"] = self.measure_use(receivers) - receiver_use
        self.check_records(receivers)
        return result

    def check_records(self, names: list[str]) -> None:
        for name in names:
            exported = self.cluster.run_command("export", PARTITION, "--site", name)
            records = map(json.loads, exported.splitlines())
            if {each["key"]: each["value"]["text"] for each in records if each["key"].startswith("item/")} != self.texts_by_key:
                raise RuntimeError(f"the records of {name} differ from those imported")

    def measure_site_return(self) -> Json:
        self.cluster.run_command("fault", "cut", "site-001")
        csn = self.fetch_highest_csn()
        self.change_records()
        # A member never truncates its newest flush unit, so another partition has to change too.
        while any(self.fetch_status(name)["details"]["log_start_csn"] <= csn for name in MEMBERS):
            self.import_records("site-002", range(100))
            time.sleep(1)
        return self.measure_return(MEMBERS, SITE_NODES, ["heal", "site-001", "--cut-only"], is_restart=False)

    def measure_node_return(self) -> Json:
        self.cluster.run_command("fault", "kill", SITE_NODES[2])
        self.change_records()
        self.wait_for_csn(SITE_NODES[:2], self.fetch_highest_csn())
        return self.measure_return(SITE_NODES[:2], SITE_NODES[2:], ["restart", SITE_NODES[2]], is_restart=True)

    def measure_subscription(self) -> Json:
        """Subscribes site-002 to the records, while a client there waits for one verdict after another."""
        node = self.cluster.nodes[OTHER_SITE_NODES[0]]
        partitions = self.fetch_status(OTHER_SITE_NODES[0])["details"]["partitions"]
        site = {"site": "site-002", "subscriptions": [*partitions, PARTITION], "writable_partitions": partitions}
        write = {"procedure": "receive_stock", "args": {"partition": "site-002", "sku": "A", "quantity": 1}}
        self.cluster.nodes[MEMBERS[0]].send_request("/v1/writes", {"procedure": "put_site", "args": site})
        start = time.monotonic()
        verdict_seconds = []

        def is_subscribed() -> bool:
            write_start = time.monotonic()
            reply = node.send_request("/v1/writes", write)
            while reply["status"] == "tentative":
                reply = node.send_request(f"/v1/writes/{reply['session']}/1?wait_ms=1000")
            verdict_seconds.append(time.monotonic() - write_start)
            return all(PARTITION in self.fetch_status(name)["details"]["partitions"] for name in OTHER_SITE_NODES)

        wait_until(is_subscribed)
        seconds = time.monotonic() - start
        self.check_records(OTHER_SITE_NODES)
        verdict_seconds.sort()
        return {
            "seconds": round(seconds, 2),
            "median_verdict_ms": round(1000 * verdict_seconds[len(verdict_seconds) // 2]),
            "max_verdict_ms": round(1000 * verdict_seconds[-1]),
        }


def main() -> None:
    parts = {
        "site": CatchUpRun.measure_site_return,
        "node": CatchUpRun.measure_node_return,
        "subscription": CatchUpRun.measure_subscription,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--records", type=int, default=200_000, help="default: %(default)s")
    parser.add_argument("--changes", type=int, default=10_000, help="default: %(default)s")
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    arguments = parser.parse_args()
    with start_cluster(arguments.oxbow, SETTINGS) as cluster:
        run = CatchUpRun(cluster, arguments.records, arguments.changes)
        for name in arguments.parts:
            print(json.dumps({"part": name, "records": arguments.records, **parts[name](run)}), flush=True)


if __name__ == "__main__":
    main()
