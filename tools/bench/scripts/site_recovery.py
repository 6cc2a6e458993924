#!/usr/bin/env python3
"""Times the resubmission of two sites' writes after all commit disks are lost, and checks the stock.

The script uses only the CLI and HTTP.
"""

import argparse
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from costly_batch import run_batch
from local_cluster import DEFAULT_COMMAND, Cluster, start_cluster

SITES = ["site-001", "site-002"]
BATCH_WRITES = 1000


def commit_receipts(cluster: Cluster, batch_index: int) -> None:
    """Commits one unit of each of BATCH_WRITES SKUs."""
    site = SITES[batch_index % len(SITES)]
    calls = [
        {"procedure": "receive_stock", "args": {"partition": site, "sku": f"sku-{index}", "quantity": 1}}
        for index in range(BATCH_WRITES)
    ]
    run_batch(cluster.nodes[f"{site}-a"], f"batch-{batch_index}", calls)


def restore_group(cluster: Cluster, backup: str) -> None:
    cluster.run_command("fault", "kill", "hq")
    cluster.run_command("fault", "wipe", "hq")
    cluster.run_command("fault", "wipe", "witness")
    options = ["--topology", f"{cluster.directory}/topology.json", "--data", cluster.directory, "--node", "hq-1"]
    subprocess.check_output([cluster.command, "admin", "restore", backup, "--accept-gap", *options, "--json"])
    cluster.run_command("fault", "restart", "hq")
    while not all(node.get("ready") for node in cluster.fetch_status()["nodes"]):
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--batches", type=int, default=2000, help="of 1,000 writes; default: %(default)s")
    arguments = parser.parse_args()
    with start_cluster(arguments.oxbow) as cluster:
        backup = f"{cluster.directory}/backup"
        cluster.run_command("admin", "backup", backup, "--node", "hq-2")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: commit_receipts(cluster, index), range(arguments.batches)))
        restore_group(cluster, backup)
        start = time.monotonic()
        report = json.loads(cluster.run_command("admin", "confirm-gap", "--json"))
        seconds = time.monotonic() - start
        stock = sum(
            record["value"]["available"]
            for site in SITES
            for record in cluster.nodes["hq-1"].send_request(f"/v1/records/{site}?view=latest&limit=1000")["records"]
        )
        if stock != arguments.batches * BATCH_WRITES or report["writes"]:
            raise RuntimeError(f"the stock is {stock}, and {len(report['writes'])} verdicts are listed")
        report_bytes = sum(
            float(line.split()[-1])
            for name, node in cluster.nodes.items()
            if name.startswith("site-")
            for line in node.fetch_text("/metrics").splitlines()
            if line.startswith("oxbow_site_resubmitted_bytes")
        )
        print(f"{stock} writes in {seconds:.1f} s; {report_bytes / stock:.1f} resubmitted bytes for each write")


if __name__ == "__main__":
    main()
