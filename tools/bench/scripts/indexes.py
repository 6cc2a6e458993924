#!/usr/bin/env python3
"""Times an index and the procedures that search, on a local cluster with a given number of pallets.

Site-001 is cut off while it accepts each tail. A drain lasts from the healing until the tail's
last verdict is there. Every answer that is timed is also checked.
"""

import argparse
import http.client
import json
import random
import time
import urllib.parse
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from itertools import islice

from local_cluster import DEFAULT_COMMAND, Cluster, Json, Node, start_cluster

PARTITION = "region-01"
PALLETS_PER_BIN = 10
BATCH_SIZE = 1000
LOOKUP_COUNT = 3000
DOCKS = ["D1", "D2", "D3", "D4"]
BOOKINGS_PER_DAY = 24 * len(DOCKS)
FIRST_DAY = datetime(2027, 1, 1, tzinfo=UTC)


@contextmanager
def report_seconds(name: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{name:44} {time.monotonic() - start:8.2f} s", flush=True)


def create_call(procedure: str, **args: object) -> Json:
    return {"procedure": procedure, "args": {"partition": PARTITION, **args}}


def create_pallet(index: int) -> Json:
    received_at = (FIRST_DAY + timedelta(seconds=index)).isoformat()
    return {"location": f"bin-{index // PALLETS_PER_BIN}", "holder": None, "sku": "A", "received_at": received_at}


def create_booking(index: int) -> Json:
    start = FIRST_DAY + timedelta(days=index // BOOKINGS_PER_DAY)
    window = {"earliest_start": start.isoformat(), "latest_end": (start + timedelta(days=1)).isoformat()}
    return create_call("book_next_slot", booking_id=f"b{index}", minutes=60, docks=DOCKS, **window)


def submit_calls(node: Node, session: str, calls: Iterator[Json]) -> int:
    count = 0
    while batch := list(islice(calls, BATCH_SIZE)):
        writes = [{"session": session, "sequence": count + 1 + index, "attempt": "first", **call} for index, call in enumerate(batch)]
        results = node.send_request("/v1/writes/batch", {"writes": writes})["results"]
        if failures := [result for result in results if result.get("outcome") != "applied"]:
            raise RuntimeError(f"{len(failures)} writes were not applied, the first with {failures[0]}")
        count += len(batch)
    return count


def wait_for_verdict(node: Node, session: str, sequence: int) -> Json:
    while (reply := node.send_request(f"/v1/writes/{session}/{sequence}?wait_ms=1000"))["status"] == "tentative":
        pass
    return reply


def wait_for_site(site: Node) -> None:
    wait_for_verdict(site, site.send_request("/v1/writes", {"procedure": "noop", "args": {}})["session"], 1)


def import_pallets(node: Node, indexes: range) -> None:
    for start in range(0, len(indexes), BATCH_SIZE):
        records = {f"pallet/P{index}": create_pallet(index) for index in indexes[start : start + BATCH_SIZE]}
        if node.send_request("/v1/writes", create_call("put_records", records=records))["outcome"] != "applied":
            raise RuntimeError(f"the import of the pallets from {start} was rejected")


def measure_lookups(name: str, node: Node, pallet_count: int) -> None:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc)
    millis = []
    for _ in range(2 * LOOKUP_COUNT):
        number = random.randrange(pallet_count // PALLETS_PER_BIN)
        path = f"/v1/indexes/{PARTITION}/by_location?equals=%5B%22bin-{number}%22%5D"
        start = time.monotonic()
        connection.request("GET", path, headers={"Authorization": f"Bearer {node.token}"})
        body = connection.getresponse().read()
        millis.append(1000 * (time.monotonic() - start))
        expected = {f"pallet/P{PALLETS_PER_BIN * number + offset}" for offset in range(PALLETS_PER_BIN)}
        if {record["key"] for record in json.loads(body)["records"]} != expected:
            raise RuntimeError(f"bin-{number} has the wrong pallets: {body!r}")
    measured = sorted(millis[LOOKUP_COUNT:])  # The first half is the warm-up.
    p50, p99 = measured[LOOKUP_COUNT // 2], measured[LOOKUP_COUNT * 99 // 100]
    print(f"{name:44} p50 {p50:.2f} ms, p99 {p99:.2f} ms", flush=True)


def measure_tail(cluster: Cluster, name: str, calls: Iterator[Json], phantoms: range = range(0)) -> Json:
    """Returns the last verdict. Headquarters imports the pallets `phantoms` during the outage."""
    site = cluster.nodes["site-001-a"]
    wait_for_site(site)
    cluster.run_command("fault", "cut", "site-001")
    with report_seconds(f"accept {name}"):
        count = submit_calls(site, name, calls)
    import_pallets(cluster.nodes["hq-1"], phantoms)
    cluster.run_command("fault", "heal", "site-001")
    with report_seconds(f"drain {name}"):
        verdict = wait_for_verdict(site, name, count)
    if verdict["outcome"] != "applied":
        raise RuntimeError(f"the last write of {name} has the verdict {verdict}")
    return verdict


def create_moves(count: int, source: str, target: str) -> Iterator[Json]:
    for index in range(count):
        number = index // PALLETS_PER_BIN
        yield create_call("move_pallet", pallet_id=f"P{index}", to=f"{target}-{number}", **{"from": f"{source}-{number}"})


def measure_cluster(cluster: Cluster, pallet_count: int, tail_length: int) -> None:
    site, headquarters = cluster.nodes["site-001-a"], cluster.nodes["hq-1"]
    import_pallets(headquarters, range(pallet_count))
    measure_tail(cluster, "warm-up", create_moves(tail_length, "bin", "yard"))
    measure_tail(cluster, "moves-without-index", create_moves(tail_length, "yard", "bin"))
    with report_seconds("build by_location"):
        cluster.run_command("index", "register", "by_location", "pallet/", "value.location")
    wait_for_site(site)
    measure_lookups("look up at a site", site, pallet_count)
    measure_lookups("look up at headquarters", headquarters, pallet_count)
    measure_tail(cluster, "moves-with-index", create_moves(tail_length, "bin", "yard"))
    with report_seconds("drop by_location"):
        cluster.run_command("index", "drop", "by_location")
    cluster.run_command("index", "register", "--freight")
    reservation = create_call("reserve_oldest_pallet", sku="A", holder="ana")
    # An older pallet commits before the second tail, whose writes must keep their pallets.
    for name, phantoms, last_index in (
        ("reservations", range(0), tail_length - 1),
        ("reservations-with-phantom", range(-1, 0), 2 * tail_length - 1),
    ):
        verdict = measure_tail(cluster, name, iter([reservation] * tail_length), phantoms)
        if verdict["result"] != {"pallet_id": f"P{last_index}"}:
            raise RuntimeError(f"the last write of {name} has the verdict {verdict}")
    measure_tail(cluster, "bookings", map(create_booking, range(tail_length)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--pallets", type=int, default=1_000_000, help="default: %(default)s")
    parser.add_argument("--tail", type=int, default=400_000, help="at most half the pallets; default: %(default)s")
    arguments = parser.parse_args()
    with start_cluster(arguments.oxbow) as cluster:
        measure_cluster(cluster, arguments.pallets, arguments.tail)


if __name__ == "__main__":
    main()
