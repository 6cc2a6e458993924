#!/usr/bin/env python3
"""Measures how long one batch of costly writes delays other clients of a local cluster.

While site-001 runs the batch, one client measures acknowledgements at the same node, and another
measures verdicts at site-002. The script uses only the CLI and HTTP, so it runs against any release.
"""

import argparse
import time
from concurrent.futures import Future, ThreadPoolExecutor

from local_cluster import DEFAULT_COMMAND, Json, Node, start_cluster

DAYS = "utc_days('2027-01-01T00:00:00Z', '2029-09-27T00:00:00Z')"
# Three million steps, of the four million that a write may use.
COSTLY_PROCEDURE = {"name": "costly", "let": {"days": DAYS}, "check": "days.all(a, days.all(b, b != ''))"}
PROBE_INTERVAL_SECONDS = 0.02


def create_booking(dock: str, minute: int) -> Json:
    start, end = (f"2027-03-01T{value // 60:02}:{value % 60:02}:00Z" for value in (minute, minute + 1))
    slot = {"dock": dock, "start": start, "end": end}
    return {"procedure": "book_dock", "args": {"partition": "site-001", "booking_id": f"{dock}-{minute}", **slot}}


def run_batch(node: Node, session: str, calls: list[Json]) -> float:
    """Returns the seconds until every call has its verdict."""
    start = time.monotonic()
    writes = [{"session": session, "sequence": index + 1, **call} for index, call in enumerate(calls)]
    results = node.send_request("/v1/writes/batch", {"writes": writes})["results"]
    if failures := [result for result in results if result.get("outcome") != "applied"]:
        raise RuntimeError(f"{len(failures)} writes were not applied, the first with {failures[0]}")
    while node.send_request(f"/v1/writes/{session}/{len(calls)}?wait_ms=1000")["status"] == "tentative":
        pass
    return time.monotonic() - start


def measure_max_millis(node: Node, partition: str, awaits_verdict: bool, load: Future) -> float:
    write = {"procedure": "receive_stock", "args": {"partition": partition, "sku": "A", "quantity": 1}}
    max_seconds = 0.0
    while not load.done():
        start = time.monotonic()
        reply = node.send_request("/v1/writes", write)
        while awaits_verdict and reply["status"] == "tentative":
            reply = node.send_request(f"/v1/writes/{reply['session']}/1?wait_ms=1000")
        max_seconds = max(max_seconds, time.monotonic() - start)
        time.sleep(PROBE_INTERVAL_SECONDS)
    return 1000 * max_seconds


def measure_cluster(nodes: dict[str, Node], write_count: int) -> None:
    site, other_site = nodes["site-001-a"], nodes["site-002-a"]
    registration = {"procedure": "register_procedure", "args": {"definition": COSTLY_PROCEDURE}}
    nodes["hq-1"].send_request("/v1/writes", registration)
    batches = {"warm-up": [], "idle": []}
    for dock in ("book_dock-1", "book_dock-2", "book_dock-3"):
        batches[dock] = [create_booking(dock, minute) for minute in range(write_count)]
    batches["costly"] = [{"procedure": "costly", "args": {}}] * write_count
    print(f"{'load':12} {'seconds':>8} {'max_ack_ms':>11} {'max_verdict_ms':>15}")
    with ThreadPoolExecutor(3) as pool:
        for name, calls in batches.items():
            load = pool.submit(run_batch, site, name, calls) if calls else pool.submit(time.sleep, 5)
            acknowledgement = pool.submit(measure_max_millis, site, "site-001", False, load)
            verdict = pool.submit(measure_max_millis, other_site, "site-002", True, load)
            seconds = load.result() or 5
            print(f"{name:12} {seconds:8.2f} {acknowledgement.result():11.0f} {verdict.result():15.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--writes", type=int, default=1000, help="in each batch; default: %(default)s")
    arguments = parser.parse_args()
    with start_cluster(arguments.oxbow) as cluster:
        measure_cluster(cluster.nodes, arguments.writes)


if __name__ == "__main__":
    main()
