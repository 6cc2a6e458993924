"""Times a watch's pages and a dry run at a cut-off site, with a short and a long tail, and then a watch through the heal."""

import argparse
import json
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from local_cluster import DEFAULT_COMMAND, Json, Node, start_cluster

PARTITION = "site-001"


class Watcher:
    def __init__(self, node: Node, prefix: str) -> None:
        self.node = node
        self.path = f"/v1/watch/{PARTITION}?prefix={prefix}"
        self.cursor = ""
        self.reset_count = 0
        self.records: Json = {}

    def read_until_current(self, wait_millis: int = 0) -> None:
        while True:
            page = self.node.send_request(f"{self.path}&after={self.cursor}&wait_ms={wait_millis}")
            if page["reset"]:
                self.reset_count += 1
                self.records.clear()
            self.records.update({record["key"]: record for record in page["records"]})
            self.cursor = page["next"]
            if page["current"]:
                return


def create_receipt(sku: str) -> Json:
    return {"procedure": "receive_stock", "args": {"partition": PARTITION, "sku": sku, "quantity": 1}}


def measure_median_millis(call: Callable[[], object], count: int) -> float:
    durations = []
    for _ in range(count):
        start = time.monotonic()
        call()
        durations.append(1000 * (time.monotonic() - start))
    return round(statistics.median(durations), 1)


def measure_calls(node: Node) -> Json:
    watcher = Watcher(node, "stock/live")
    watcher.read_until_current()
    with ThreadPoolExecutor(1) as executor:

        def write_and_observe() -> None:
            update = executor.submit(watcher.read_until_current, 5000)
            node.send_request("/v1/writes", create_receipt("live"))
            update.result()

        return {
            "write_ms": measure_median_millis(lambda: node.send_request("/v1/writes", create_receipt("other")), 300),
            "write_and_update_ms": measure_median_millis(write_and_observe, 300),
            "dry_run_ms": measure_median_millis(lambda: node.send_request("/v1/writes/dry-run", create_receipt("x")), 300),
            "copy_of_100_ms": measure_median_millis(lambda: Watcher(node, "stock/00000").read_until_current(), 100),
            "copy_of_all_ms": measure_median_millis(lambda: Watcher(node, "stock/").read_until_current(), 3),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default=DEFAULT_COMMAND)
    parser.add_argument("--records", type=int, default=200_000)
    options = parser.parse_args()
    with start_cluster(options.command) as cluster:
        node = cluster.nodes["site-001-a"]
        cluster.run_command("fault", "cut", "site-001")
        for start, end in ((0, 1000), (1000, options.records)):
            for first in range(start, end, 1000):
                writes = [create_receipt(f"{index:07}") for index in range(first, first + 1000)]
                node.send_request("/v1/writes/batch", {"writes": writes})
            print(json.dumps({"records": end} | measure_calls(node)), flush=True)
        watcher = Watcher(node, "stock/0000")
        watcher.read_until_current()
        cluster.run_command("fault", "heal", "site-001")
        start_time = time.monotonic()
        while node.send_request("/v1/status")["tentative_count"] > 0:
            watcher.read_until_current(200)
        watcher.read_until_current()
        if len(watcher.records) != 1000 or any(record["tentative"] for record in watcher.records.values()):
            raise RuntimeError("the watcher's copy is not the 1,000 committed records")
        print(json.dumps({"heal_seconds": round(time.monotonic() - start_time, 1), "resets": watcher.reset_count - 1}))


if __name__ == "__main__":
    main()
