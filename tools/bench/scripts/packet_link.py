"""Network namespaces, joined by links that delay, queue and drop IP packets. It needs root and iproute2.

Each link is a process that relays between two TUN devices, so the kernel's TCP runs end to end and netem is not needed.
"""

import ctypes
import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MTU_BYTES = 1500
BASE_QUEUE_BYTES = 64 << 10
UPLOAD, DOWNLOAD = 0, 1


@dataclass(frozen=True)
class Namespace:
    """A host with one address, and no route except those of its links."""

    name: str
    address: str

    def run_ip(self, arguments: str) -> None:
        subprocess.run(["ip", "-n", self.name, *arguments.split()], check=True)

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Moves the calling thread here. Sockets and processes that it creates stay here."""
        with open("/proc/thread-self/ns/net") as previous, open(f"/run/netns/{self.name}") as target:
            set_namespace(target.fileno())
            try:
                yield
            finally:
                set_namespace(previous.fileno())

    def open_tunnel(self, peer: "Namespace", congestion_control: str) -> int:
        device_name = peer.address
        with self.enter():
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", device_name.encode(), IFF_TUN_NO_PI))
        self.run_ip(f"link set {device_name} mtu {MTU_BYTES} txqueuelen 10000 up")
        self.run_ip(f"route add {peer.address} dev {device_name} src {self.address} congctl {congestion_control}")
        return descriptor


def set_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


@contextmanager
def create_namespace(name: str, address: str) -> Iterator[Namespace]:
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        namespace = Namespace(name, address)
        namespace.run_ip("link set lo up")
        namespace.run_ip(f"address add {address}/32 dev lo")
        yield namespace
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


@dataclass(frozen=True)
class Conditions:
    """The same in both directions. A link with `down_seconds` is up for `up_seconds` first."""

    bits_per_second: float
    round_trip_seconds: float = 0
    loss_ratio: float = 0
    up_seconds: float = 1
    down_seconds: float = 0

    def is_up(self, elapsed_seconds: float) -> bool:
        return elapsed_seconds % (self.up_seconds + self.down_seconds) < self.up_seconds

    def compute_up_seconds(self, elapsed_seconds: float) -> float:
        period_count, remainder_seconds = divmod(elapsed_seconds, self.up_seconds + self.down_seconds)
        return period_count * self.up_seconds + min(remainder_seconds, self.up_seconds)


FAST = Conditions(bits_per_second=1e9)
CUT = Conditions(bits_per_second=1e9, up_seconds=0, down_seconds=1)


class Relay:
    """The link's process. Each direction has one FIFO queue of a round trip's bytes plus BASE_QUEUE_BYTES."""

    def __init__(self, descriptors: list[int], trace: TextIO | None) -> None:
        self.descriptors, self.trace = descriptors, trace
        self.packets: list[deque[tuple[float, bytes]]] = [deque(), deque()]
        self.free_times = [0.0, 0.0]
        self.set_conditions(FAST)

    def set_conditions(self, conditions: Conditions) -> None:
        self.conditions, self.start_time = conditions, time.monotonic()
        self.payload_bytes = [0, 0]
        self.sequence_ends: dict[tuple[int, int, int], int] = {}

    def run_loop(self, control: "multiprocessing.connection.Connection") -> None:
        while True:
            due_times = [queue[0][0] for queue in self.packets if queue]
            timeout_seconds = max(0.0, min(due_times) - time.monotonic()) if due_times else None
            readable = select.select([control, *self.descriptors], [], [], timeout_seconds)[0]
            if control in readable:
                conditions = control.recv()
                control.send(self.payload_bytes)
                self.set_conditions(conditions)
            for direction, queue in enumerate(self.packets):
                if self.descriptors[direction] in readable:
                    self.add_packet(direction, os.read(self.descriptors[direction], MTU_BYTES))
                while queue and queue[0][0] <= time.monotonic():
                    os.write(self.descriptors[1 - direction], queue.popleft()[1])

    def add_packet(self, direction: int, packet: bytes) -> None:
        if packet[0] >> 4 != 4:
            return
        now, conditions = time.monotonic(), self.conditions
        bytes_per_second = conditions.bits_per_second / 8
        sent_time = max(now, self.free_times[direction]) + len(packet) / bytes_per_second
        if not conditions.is_up(now - self.start_time):
            result = "cut"
        elif sent_time - now > conditions.round_trip_seconds + BASE_QUEUE_BYTES / bytes_per_second:
            result = "overflow"
        else:
            self.free_times[direction] = sent_time
            if not conditions.is_up(sent_time - self.start_time):
                result = "cut"
            elif random.random() < conditions.loss_ratio:
                result = "lost"
            else:
                result = "sent"
                self.packets[direction].append((sent_time + conditions.round_trip_seconds / 2, packet))
        self.record_packet(direction, packet, f"{now - self.start_time:.3f} {sent_time - now:.3f} {result}")

    def record_packet(self, direction: int, packet: bytes, description: str) -> None:
        """Counts the TCP payload, without retransmissions."""
        offset = (packet[0] & 15) * 4
        source_port, target_port, sequence, acknowledged, header, flags = struct.unpack_from("!HHIIBB", packet, offset)
        byte_count = len(packet) - offset - (header >> 4) * 4
        flow = (direction, source_port, target_port)
        new_bytes = (sequence + byte_count - self.sequence_ends.setdefault(flow, sequence)) % 2**32
        if new_bytes < 2**31:
            self.payload_bytes[direction] += min(new_bytes, byte_count)
            self.sequence_ends[flow] = sequence + byte_count
        if self.trace:
            names = "".join(name for bit, name in enumerate("FSR") if flags >> bit & 1) or "-"
            ports = f"{source_port}>{target_port}" if direction == UPLOAD else f"{target_port}<{source_port}"
            print(description, ports, names, byte_count, sequence, acknowledged, file=self.trace, flush=True)


class PacketLink:
    """Joins `site` to `headquarters`, at first with the conditions FAST."""

    def __init__(self, site: Namespace, headquarters: Namespace, congestion_control: str, trace_file: Path | None) -> None:
        descriptors = [site.open_tunnel(headquarters, congestion_control), headquarters.open_tunnel(site, congestion_control)]
        relay = Relay(descriptors, trace_file.open("w") if trace_file else None)
        context = multiprocessing.get_context("fork")
        self.control, relay_control = context.Pipe()
        self.process = context.Process(target=relay.run_loop, args=(relay_control,), daemon=True)
        self.process.start()
        for descriptor in descriptors:
            os.close(descriptor)

    def set_conditions(self, conditions: Conditions) -> list[int]:
        """Returns the TCP payload bytes of UPLOAD and DOWNLOAD since the previous call."""
        self.control.send(conditions)
        return self.control.recv()

    def close(self) -> None:
        self.process.terminate()
        self.process.join()
