#!/usr/bin/env python3
"""Heals one site for each PROFILE over real TCP and TLS, with packet loss and an MTU of 1,500. It needs root and iproute2.

A PROFILE is WORKLOAD/KBIT_PER_SECOND/ROUND_TRIP_MILLIS[/UP_SECONDS/DOWN_SECONDS], such as backlog/16/100/20/5.
With the workload `backlog` the cut site writes the pallets, and with `missed` headquarters does.
Prints one line of JSON for each profile, and exits with 1 if a site has not healed.
"""

import argparse
import asyncio
import base64
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from local_cluster import DEFAULT_COMMAND, Json
from packet_link import CUT, DOWNLOAD, UPLOAD, Conditions, Namespace, PacketLink, create_namespace

FIRST_PORT = 13400
BARE_PORT = FIRST_PORT - 1
PALLET_BYTES = 200
BATCH_SIZE = 20
CUT_SECONDS = 12


@dataclass
class Profile:
    text: str
    is_backlog: bool
    conditions: Conditions


def parse_profile(text: str, loss_ratio: float) -> Profile:
    workload, kilobits, round_trip_millis, *periods = text.split("/")
    if workload not in ("backlog", "missed") or len(periods) not in (0, 2):
        raise SystemExit(f"profile {text} is not WORKLOAD/KBIT_PER_SECOND/ROUND_TRIP_MILLIS[/UP_SECONDS/DOWN_SECONDS]")
    conditions = Conditions(float(kilobits) * 1000, float(round_trip_millis) / 1000, loss_ratio, *map(float, periods))
    return Profile(text, workload == "backlog", conditions)


def wait_until(predicate: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if predicate():
                return True
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)
    return False


class Fleet:
    """A secure fleet with one namespace for headquarters and one for each site, started as in production."""

    def __init__(self, options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
        self.command, self.directory = options.command, directory
        self.sites = [f"site-{index + 1:03}" for index in range(len(options.profiles))]
        self.hosts = {
            site: stack.enter_context(create_namespace(f"oxbow-{os.getpid()}-{site}", f"198.18.{index}.1"))
            for index, site in enumerate(["hq", *self.sites])
        }
        self.links = {}
        for site in self.sites:
            trace_file = directory / f"{site}.packets" if options.dir else None
            link = PacketLink(self.hosts[site], self.hosts["hq"], options.congestion_control, trace_file)
            self.links[site] = stack.enter_context(closing(link))
        self.nodes = self.write_topology()
        self.run_command("admin create-keys --topology topology.json --keys keys")
        self.run_command("admin issue-token operator --role admin --keys keys --output admin.token")
        self.run_command("admin create-group --topology topology.json --data data-hq --node hq-1")
        self.token = (directory / "admin.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=directory / "keys/ca.crt")
        for site, host in self.hosts.items():
            with host.enter():
                stack.callback(stop_process, self.start_machine(site))
        client = "--topology topology.json --ca-certificate keys/ca.crt --token-file admin.token --timeout 2m"
        self.run_command(f"procedure register --freight {client}")
        self.run_command(f"admin apply-topology {client}")
        if not wait_until(lambda: all(self.get_status(node)["ready"] for node in self.nodes), 180):
            raise SystemExit(f"the fleet in {directory} is not ready after 180 s")

    def write_topology(self) -> dict[str, Json]:
        names = [("hq", f"hq-{number}") for number in range(1, 6)]
        names += [(site, f"{site}-{letter}") for site in self.sites for letter in "abc"]
        nodes = [
            {"name": name, "site": site, "host": self.hosts[site].address, "http_port": port, "node_port": port + 1}
            for (site, name), port in zip(names, range(FIRST_PORT, 65535, 2))
        ]
        sites = [{"name": site, "replica_set": site, "subscriptions": [site], "writable_partitions": [site]} for site in self.sites]
        topology = {"format_version": 3, "cluster_id": "lossy-uplinks", "unprotected": True, "nodes": nodes, "sites": sites}
        (self.directory / "topology.json").write_text(json.dumps(topology))
        return {node["name"]: node for node in nodes}

    def run_command(self, arguments: str) -> None:
        with self.hosts["hq"].enter():
            subprocess.run([self.command, *arguments.split()], cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def start_machine(self, site: str) -> subprocess.Popen[bytes]:
        arguments = f"machine --topology topology.json --keys keys --data data-{site} --host {self.hosts[site].address}"
        arguments += " --commit-jvm-option=-Xmx900m --set pipeline.cache_bytes=67108864"
        with open(self.directory / f"{site}.log", "w") as log:
            return subprocess.Popen([self.command, *arguments.split()], cwd=self.directory, stdout=log, stderr=log)

    def send_request(self, node_name: str, path: str, body: Json | None = None) -> Json:
        node = self.nodes[node_name]
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        with self.hosts[node["site"]].enter(), closing(http.client.HTTPSConnection(node["host"], node["http_port"], timeout=60, context=self.tls)) as connection:
            connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
            reply = connection.getresponse()
            if reply.status != 200:
                raise http.client.HTTPException(f"{path} at {node_name}: HTTP {reply.status} {reply.read()!r}")
            return json.load(reply)

    def get_status(self, node_name: str) -> Json:
        return self.send_request(node_name, "/v1/status")

    def create_pallets(self, node_name: str, site: str, pallet_count: int) -> None:
        batch_size = max(BATCH_SIZE, pallet_count // 100)
        for start in range(0, pallet_count, batch_size):
            writes = []
            for index in range(start, min(start + batch_size, pallet_count)):
                attributes = {"label": base64.b64encode(os.urandom(150)).decode()}
                arguments = {"partition": site, "pallet_id": os.urandom(9).hex(), "location": "L", "attributes": attributes}
                writes.append({"session": f"{node_name}-{site}", "sequence": index + 1, "procedure": "create_pallet", "args": arguments})
            results = self.send_request(node_name, "/v1/writes/batch", {"writes": writes})["results"]
            if any("error" in result for result in results):
                raise SystemExit(f"{node_name} refused a write of the batch at index {start}: {results}")


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    process.wait()


def time_bare_transfer(site: Namespace, headquarters: Namespace, port: int, byte_counts: list[int], timeout_seconds: float) -> float | None:
    """Times one new TCP connection that carries `byte_counts` in both directions at once. Returns None after the timeout."""
    with headquarters.enter():
        listener = socket.create_server((headquarters.address, port))
    with site.enter():
        client = socket.socket()
    start_time = time.monotonic()

    async def exchange_bytes(connection: socket.socket, sent_bytes: int, expected_bytes: int) -> asyncio.StreamWriter:
        reader, writer = await asyncio.open_connection(sock=connection)
        writer.write(bytes(sent_bytes))
        await reader.readexactly(expected_bytes)
        return writer

    async def run_server() -> asyncio.StreamWriter:
        connection, _ = await asyncio.get_running_loop().sock_accept(listener)
        return await exchange_bytes(connection, byte_counts[DOWNLOAD], byte_counts[UPLOAD])

    async def run_client() -> asyncio.StreamWriter:
        await asyncio.get_running_loop().sock_connect(client, (headquarters.address, port))
        return await exchange_bytes(client, byte_counts[UPLOAD], byte_counts[DOWNLOAD])

    async def run_transfer() -> float:
        writers = await asyncio.wait_for(asyncio.gather(run_server(), run_client()), timeout_seconds)
        for writer in writers:
            writer.close()
        return round(time.monotonic() - start_time, 1)

    with listener, client:
        listener.setblocking(False)
        client.setblocking(False)
        try:
            return asyncio.run(run_transfer())
        except (asyncio.TimeoutError, OSError):
            return None


def measure_heal(fleet: Fleet, site: str, profile: Profile, options: argparse.Namespace) -> bool:
    node, link, conditions = f"{site}-a", fleet.links[site], profile.conditions
    write_count = fleet.get_status(node)["tentative_count"]
    link.set_conditions(conditions)
    start_time = time.monotonic()
    first_verdict_seconds = None

    def is_healed() -> bool:
        nonlocal first_verdict_seconds
        tentative_count = fleet.get_status(node)["tentative_count"]
        if first_verdict_seconds is None and tentative_count < write_count:
            first_verdict_seconds = round(time.monotonic() - start_time, 1)
        return tentative_count == 0

    has_healed = wait_until(is_healed, options.timeout_seconds)
    heal_seconds = time.monotonic() - start_time
    tentative_count = fleet.get_status(node)["tentative_count"]
    payload_bytes = link.set_conditions(CUT)
    own_seconds = options.pallets * PALLET_BYTES * 8 / conditions.bits_per_second
    result = {
        "profile": profile.text,
        "first_verdict_seconds": first_verdict_seconds,
        "heal_seconds": round(heal_seconds, 1) if has_healed else None,
        "up_seconds": round(conditions.compute_up_seconds(heal_seconds), 1),
        "target_up_seconds": round(1.3 * own_seconds + 10 + 3 * conditions.round_trip_seconds, 1),
        "tentative_count": tentative_count,
        "payload_bytes": payload_bytes,
    }
    if has_healed and options.bare:
        link.set_conditions(conditions)
        port = BARE_PORT - fleet.sites.index(site)
        result["bare_tcp_seconds"] = time_bare_transfer(fleet.hosts[site], fleet.hosts["hq"], port, payload_bytes, options.timeout_seconds)
    print(json.dumps(result), flush=True)
    return has_healed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("profiles", nargs="+", metavar="PROFILE")
    parser.add_argument("--pallets", type=int, default=2000, help=f"of about {PALLET_BYTES} bytes; default 2000")
    parser.add_argument("--loss-percent", type=float, default=2, help="in each direction; default 2")
    parser.add_argument("--congestion-control", default="bbr", help="such as cubic; default bbr")
    parser.add_argument("--timeout-seconds", type=float, default=600, help="default 600")
    parser.add_argument("--bare", action="store_true", help="also times a bare TCP transfer of the same bytes")
    parser.add_argument("--dir", type=Path, help="a new directory that keeps the nodes' logs and a trace of all packets")
    parser.add_argument("--command", default=DEFAULT_COMMAND, help="the oxbow command of another build")
    options = parser.parse_args()
    profiles = [parse_profile(text, options.loss_percent / 100) for text in options.profiles]
    with ExitStack() as stack:
        if options.dir:
            options.dir.mkdir()
        directory = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="oxbow-script-")))
        fleet = Fleet(options, directory, stack)
        for link in fleet.links.values():
            link.set_conditions(CUT)
        for site, profile in zip(fleet.sites, profiles):
            if not profile.is_backlog:
                fleet.create_pallets("hq-1", site, options.pallets)
            fleet.create_pallets(f"{site}-a", site, options.pallets if profile.is_backlog else 10)
        time.sleep(CUT_SECONDS)
        with ThreadPoolExecutor(len(profiles)) as executor:
            results = [executor.submit(measure_heal, fleet, site, profile, options) for site, profile in zip(fleet.sites, profiles)]
        is_correct = all([result.result() for result in results])
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
