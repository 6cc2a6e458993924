#!/usr/bin/env python3
"""Prints a site node's disk use while clients book docks and cancel them again, with one peer down.

Every retention period is shortened to --retention-seconds, so that minutes stand for weeks. The
script uses only the CLI and HTTP.
"""

import argparse
import itertools
import subprocess
import time
import uuid

from costly_batch import create_booking, run_batch
from local_cluster import DEFAULT_COMMAND, start_cluster

BOOKINGS_PER_BATCH = 500
SAMPLE_INTERVAL_SECONDS = 20
PERIOD_SETTINGS = [
    "log.retention_millis",
    "retention.acknowledged_verdict_millis",
    "retention.verdict_millis",
    "retention.tombstone_millis",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--oxbow", default=DEFAULT_COMMAND, help="the command")
    parser.add_argument("--seconds", type=int, default=400, help="default: %(default)s")
    parser.add_argument("--retention-seconds", type=int, default=20, help="default: %(default)s")
    parser.add_argument("--rate", type=int, default=2000, help="writes a second; default: %(default)s")
    arguments = parser.parse_args()
    settings = dict.fromkeys(PERIOD_SETTINGS, 1000 * arguments.retention_seconds)
    with start_cluster(arguments.oxbow, {**settings, "log.retention_bytes": 4 << 20, "log.catch_up_bytes": 4 << 20}) as cluster:
        data_directory = next(node["data_dir"] for node in cluster.fetch_status()["nodes"] if node["name"] == "site-001-a")
        cluster.run_command("fault", "kill", "site-001-c")
        start = time.monotonic()
        sample_seconds = 0
        cancellations = []
        print(f"{'seconds':>8} {'writes':>10} {'disk_kib':>10}")
        for batch_index in itertools.count():
            bookings = [create_booking(str(uuid.uuid4()), 0) for _ in range(BOOKINGS_PER_BATCH)]
            run_batch(cluster.nodes["site-001-a"], f"batch-{batch_index}", cancellations + bookings)
            cancellations = [
                {"procedure": "cancel_booking", "args": {"partition": "site-001", "booking_id": booking["args"]["booking_id"]}}
                for booking in bookings
            ]
            write_count = (2 * batch_index + 1) * BOOKINGS_PER_BATCH
            time.sleep(max(0, start + write_count / arguments.rate - time.monotonic()))
            if time.monotonic() - start >= sample_seconds:
                # A file that is deleted meanwhile makes du fail after it has printed the sum.
                usage = subprocess.run(["du", "-sk", data_directory], capture_output=True, text=True, check=False)
                print(f"{sample_seconds:8} {write_count:10} {usage.stdout.split()[0]:>10}", flush=True)
                sample_seconds += SAMPLE_INTERVAL_SECONDS
            if sample_seconds > arguments.seconds:
                return


if __name__ == "__main__":
    main()
