#!/usr/bin/env python3
"""Measures a merge of two tails, a grouping of exceptions, a listing of cleared ones, and a scan over a slow uplink."""

import argparse
import json
import secrets
import statistics
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

from local_cluster import DEFAULT_COMMAND, Cluster, Json, Node, start_cluster

SITE = "site-001"
SKU_COUNT = 1000
BATCH_WRITE_COUNT = 1000


def create_call(procedure: str, **arguments: object) -> Json:
    return {"procedure": procedure, "args": {"partition": SITE, **arguments}}


def send_calls(node: Node, session: str, calls: list[Json]) -> None:
    writes = [{"session": session, "sequence": index + 1, **call} for index, call in enumerate(calls)]
    for start in range(0, len(writes), BATCH_WRITE_COUNT):
        reply = node.send_request("/v1/writes/batch", {"writes": writes[start : start + BATCH_WRITE_COUNT]})
        if failures := [result for result in reply["results"] if "outcome" not in result]:
            raise RuntimeError(f"{len(failures)} writes were refused, the first with {failures[0]}")


def wait_until_drained(node: Node) -> None:
    while node.send_request("/v1/status")["tentative_count"] > 0:
        time.sleep(0.1)


def measure_merge(cluster: Cluster, write_count: int) -> Json:
    sides = {name: cluster.nodes[f"{SITE}-{name}"] for name in "ac"}
    receipts = [create_call("receive_stock", sku=f"S{sku}", quantity=2 * write_count) for sku in range(SKU_COUNT)]
    send_calls(sides["a"], "receipts", receipts)
    wait_until_drained(sides["a"])
    cluster.run_command("fault", "cut", SITE)
    cluster.run_command("fault", "cut", f"{SITE}-c")
    time.sleep(2)
    for name, node in sides.items():
        ids = [(f"S{index % SKU_COUNT}", f"{name}{index}") for index in range(write_count)]
        send_calls(node, name, [create_call("reserve_stock", sku=sku, reservation_id=id, quantity=1) for sku, id in ids])
    cluster.run_command("fault", "heal", f"{SITE}-c")
    start = time.monotonic()
    path = f"/v1/records/{SITE}?prefix=stock/&limit={SKU_COUNT}"
    expected_units = 2 * write_count * (SKU_COUNT - 1)
    for node in (cluster.nodes[f"{SITE}-{name}"] for name in "abc"):
        while sum(record["value"]["available"] for record in node.send_request(path)["records"]) != expected_units:
            time.sleep(0.1)
    seconds = time.monotonic() - start
    cluster.run_command("fault", "heal", SITE)
    wait_until_drained(sides["a"])
    return {"merge_seconds": round(seconds, 1)}


def measure_acknowledgement_millis(node: Node) -> float:
    start = time.monotonic()
    node.send_request("/v1/writes", {"procedure": "noop"})
    return 1000 * (time.monotonic() - start)


def compute_p50_and_p99(values: list[float]) -> list[float]:
    percentiles = statistics.quantiles(values, n=100)
    return [round(percentiles[49], 1), round(percentiles[98], 1)]


def measure_grouping(node: Node) -> Json:
    """Times three groupings, and the acknowledgements of one client's writes between and during them."""
    grouping_millis: list[int] = []
    idle_millis: list[float] = []
    busy_millis: list[float] = []
    with ThreadPoolExecutor(1) as executor:
        for _ in range(3):
            idle_millis += [measure_acknowledgement_millis(node) for _ in range(300)]
            start = time.monotonic()
            grouping = executor.submit(node.send_request, "/v1/exceptions/groups")
            while not grouping.done():
                busy_millis.append(measure_acknowledgement_millis(node))
            grouping.result()
            grouping_millis.append(round(1000 * (time.monotonic() - start)))
    return {
        "grouping_ms": grouping_millis,
        "idle_ack_p50_p99_ms": compute_p50_and_p99(idle_millis),
        "grouping_ack_p50_p99_ms": compute_p50_and_p99(busy_millis),
    }


def measure_cleared_exceptions(cluster: Cluster, exception_count: int) -> Json:
    node = cluster.nodes[f"{SITE}-a"]
    send_calls(node, "pallet", [create_call("create_pallet", pallet_id="P", location="L1")])
    wait_until_drained(node)
    cluster.run_command("fault", "cut", SITE)
    send_calls(node, "moves", [create_call("move_pallet", pallet_id="P", to="L1", **{"from": "L1"})] * exception_count)
    send_calls(cluster.nodes["hq-1"], "winner", [create_call("move_pallet", pallet_id="P", to="L2", **{"from": "L1"})])
    cluster.run_command("fault", "heal", SITE)
    wait_until_drained(node)
    report = measure_grouping(node)
    csns = [0]
    while page := node.send_request(f"/v1/exceptions?state=all&after={csns[-1]}&limit=1000")["exceptions"]:
        csns += [entry["csn"] for entry in page]
    send_calls(node, "clearing", [{"procedure": "clear_exception", "args": {"csn": csn}} for csn in csns[1:]])
    wait_until_drained(node)
    millis = []
    for _ in range(5):
        start = time.monotonic()
        if node.send_request("/v1/exceptions")["exceptions"]:
            raise RuntimeError("a cleared exception is still listed")
        millis.append(round(1000 * (time.monotonic() - start)))
    return report | {"cleared_exceptions": len(csns) - 1, "listing_ms": millis}


def measure_slow_scan(cluster: Cluster) -> Json:
    puts = [create_call("put_records", records={f"text/{index}": {"text": secrets.token_hex(1900)}}) for index in range(1000)]
    send_calls(cluster.nodes[f"{SITE}-a"], "texts", puts)
    wait_until_drained(cluster.nodes[f"{SITE}-a"])
    cluster.run_command("fault", "throttle", SITE, "5mbit")
    start = time.monotonic()
    try:
        page = cluster.nodes[f"{SITE}-a"].send_request(f"/v1/records/{SITE}?prefix=text/&limit=1000&view=latest")
        outcome = f"{len(page['records'])} records"
    except urllib.error.HTTPError as error:
        outcome = f"HTTP {error.code}"
    return {"latest_scan": outcome, "latest_scan_seconds": round(time.monotonic() - start, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--writes", type=int, default=400_000, help="in each tail; default: %(default)s")
    arguments = parser.parse_args()
    with start_cluster(arguments.oxbow) as cluster:
        report = measure_slow_scan(cluster)
        cluster.run_command("fault", "heal", SITE)
        report |= measure_merge(cluster, arguments.writes) | measure_cleared_exceptions(cluster, arguments.writes)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
