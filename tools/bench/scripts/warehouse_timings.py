"""Times the calls that search records, and those of the exception list, on a small and on a large data set."""

import argparse
import itertools
import json
import statistics
import time
import urllib.parse
from collections.abc import Callable, Iterable

from local_cluster import DEFAULT_COMMAND, Cluster, Json, Node, start_cluster

PARTITION = "global"
BATCH_SIZE = 1000
CALL_COUNT = 50


def create_call(procedure: str, partition: str = PARTITION, **arguments: object) -> Json:
    return {"procedure": procedure, "args": {"partition": partition} | arguments}


def send_calls(node: Node, calls: Iterable[Json], wait_millis: int = 60_000) -> None:
    iterator = iter(calls)
    while batch := list(itertools.islice(iterator, BATCH_SIZE)):
        results = node.send_request(f"/v1/writes/batch?wait_ms={wait_millis}", {"writes": batch})["results"]
        if any(result.get("outcome") != "applied" for result in results):
            raise RuntimeError(f"a call of {batch[0]['procedure']} was not applied")


def measure_millis(call: Callable[[int], object], count: int = CALL_COUNT) -> float:
    durations = []
    for index in range(count):
        start = time.monotonic()
        call(index)
        durations.append(1000 * (time.monotonic() - start))
    return round(statistics.median(durations), 1)


def wait_until_current(cluster: Cluster) -> None:
    while True:
        statuses = [node.send_request("/v1/status") for node in cluster.nodes.values()]
        if len({status["csn"] for status in statuses}) == 1 and not any(status["tentative_count"] for status in statuses):
            return
        time.sleep(0.1)


def measure_searches(cluster: Cluster, size: int) -> Json:
    """Half of the pallets are provisional at site-001, and their titles have arrived."""
    node, other = cluster.nodes["site-001-a"], cluster.nodes["site-002-a"]
    sku = f"sku-{size}"
    transit = {"shipment_id": "truck", "transit_partition": PARTITION}
    shipped_ids = [f"shipped-{size}-{index}" for index in range(size // 2)]
    send_calls(node, (create_call("create_pallet", "site-001", pallet_id=f"{size}-{index}", location="bay", sku=sku) for index in range(size // 2)))

    def measure_write(create: Callable[[int], Json]) -> float:
        return measure_millis(lambda index: send_calls(node, [create(index)], 0))

    def measure_reservation() -> float:
        return measure_write(lambda _: create_call("reserve_oldest_pallet", "site-001", sku=sku, holder="order"))

    equals = urllib.parse.quote(json.dumps([sku, True]))
    docks = [f"{size}-{index}" for index in range(min(500, size // 100))]
    window = {"earliest_start": "2030-01-01T00:00:00Z", "latest_end": "2030-01-02T00:00:00Z", "minutes": 15, "docks": docks}
    send_calls(node, (create_call("book_next_slot", booking_id=f"old-{size}-{index}", **window) for index in range(len(docks) // 2)))
    timings = {
        "lookup": measure_millis(lambda _: node.send_request(f"/v1/indexes/site-001/pallets_by_sku?equals={equals}&limit=10")),
        "reserve_oldest": measure_reservation(),
        "book_next_slot": measure_write(lambda index: create_call("book_next_slot", booking_id=f"{size}-{index}", **window)),
        "set_attributes": measure_write(lambda index: create_call("set_attributes", "site-001", key=f"pallet/{size}-{index}", attributes={"note": "x" * size})),
    }
    send_calls(other, (create_call("create_pallet", "site-002", pallet_id=id, location="bay", sku=sku, received_at="2000-01-01T00:00:00Z") for id in shipped_ids))
    send_calls(node, (create_call("receive_pallet", "site-001", pallet_id=id, location="bay", **transit) for id in shipped_ids))
    send_calls(other, (create_call("ship_pallet", "site-002", pallet_id=id, to_partition="region-01", **transit) for id in shipped_ids))
    wait_until_current(cluster)
    redirections = [create_call("redirect_shipment", pallet_id=id, shipment_id="truck", to_partition="site-001") for id in shipped_ids]
    timings["redirect"] = measure_write(lambda _: redirections.pop())
    send_calls(node, redirections)
    return timings | {"reserve_oldest_provisional": measure_reservation()}


def measure_exceptions(cluster: Cluster, size: int) -> Json:
    """Each SKU has ten reservations, all of which lose to one of site-002."""
    node, other = cluster.nodes["site-001-a"], cluster.nodes["site-002-a"]
    skus = [f"{size}-{index}" for index in range(size // 10)]
    send_calls(node, (create_call("receive_stock", sku=sku, quantity=10) for sku in skus))
    wait_until_current(cluster)
    after = node.send_request("/v1/status")["csn"]
    cluster.run_command("fault", "cut", "site-001")
    send_calls(node, (create_call("reserve_stock", sku=sku, reservation_id=f"{sku}-{index}", quantity=1) for index in range(10) for sku in skus), 0)
    send_calls(other, (create_call("reserve_stock", sku=sku, reservation_id=sku, quantity=10) for sku in skus))
    cluster.run_command("fault", "heal", "site-001")
    wait_until_current(cluster)
    page: Json = {}

    def list_page(_: int) -> None:
        page.update(node.send_request(f"/v1/exceptions?after={after}"))

    def change_all(action: str) -> None:
        state = "open" if action == "resolve" else "resolved"
        summary = node.send_request(f"/v1/exceptions/groups?state={state}&search={size}-&limit=1")
        path = f"/v1/exceptions/{action}?through={summary['last_csn']}&search={size}-&wait_ms=60000&digest="
        reply = node.send_request(path + summary["digest"], {})
        while reply["has_more"]:
            reply = node.send_request(path + reply["remaining_digest"], {})

    timings = {"first_page": measure_millis(list_page, 1)}
    timings["first_page_winners"] = sum(entry["explanation"].get("winning_site") == "site-002" for entry in page["exceptions"])
    csns = [entry["csn"] for entry in page["exceptions"]]
    return timings | {
        "page": measure_millis(list_page, 5),
        "groups": measure_millis(lambda _: node.send_request("/v1/exceptions/groups?limit=50"), 3),
        "fleet_groups": measure_millis(lambda _: cluster.nodes["hq-1"].send_request("/v1/exceptions/groups?limit=50&site=*"), 3),
        "resolve_one": measure_millis(lambda index: node.send_request("/v1/exceptions/resolve", {"csns": [csns[index]]})),
        "retry": measure_millis(lambda index: node.send_request(f"/v1/exceptions/{csns[-1 - index]}/retry", {})),
        "resolve_all": measure_millis(lambda _: change_all("resolve"), 1),
        "reopen_all": measure_millis(lambda _: change_all("reopen"), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default=DEFAULT_COMMAND)
    parser.add_argument("--size", type=int, default=100_000, help="the large count of pallets, and of exceptions")
    options = parser.parse_args()
    with start_cluster(options.command) as cluster:
        cluster.run_command("index", "register", "--freight")
        # The verdict of this write follows the indexes to the site.
        send_calls(cluster.nodes["site-001-a"], [create_call("receive_stock", sku="first", quantity=1)])
        for size in (1000, options.size):
            print(json.dumps({"size": size} | measure_searches(cluster, size) | measure_exceptions(cluster, size)), flush=True)


if __name__ == "__main__":
    main()
