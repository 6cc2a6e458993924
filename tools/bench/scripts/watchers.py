"""Measures a site node's acknowledgement and read latency under open-loop load, with and without watchers."""

import argparse
import asyncio
import json
import multiprocessing
import random
import time
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Connection
from urllib.parse import urlsplit

from local_cluster import DEFAULT_COMMAND, Json, Node, start_cluster

PARTITION = "site-001"
SKU_COUNT = 1000
CONNECTION_COUNT = 32
CHECKED_WATCHER_COUNT = 5

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def open_connection(node: Node) -> Stream:
    address = urlsplit(node.url)
    return await asyncio.open_connection(address.hostname, address.port)


def format_request(node: Node, path: str, body: Json | None = None) -> bytes:
    text = "" if body is None else json.dumps(body)
    return (
        f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: oxbow\r\nAuthorization: Bearer {node.token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}"
    ).encode()


def create_receipt(index: int) -> Json:
    return {"procedure": "receive_stock", "args": {"partition": PARTITION, "sku": f"{index:04}", "quantity": 1}}


async def measure_latencies(node: Node, rate: int, seconds: int, create_request: Callable[[], bytes]) -> list[float]:
    """Returns sorted latencies in milliseconds, each from its request's scheduled time."""
    latencies: list[float] = []
    start = time.monotonic() + 0.2

    async def send_requests(first_index: int) -> None:
        reader, writer = await open_connection(node)
        for index in range(first_index, rate * seconds, CONNECTION_COUNT):
            await asyncio.sleep(start + index / rate - time.monotonic())
            writer.write(create_request())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            if not head.startswith(b"http/1.1 20"):
                raise RuntimeError(f"the node answered {head!r}")
            await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
            latencies.append(1000 * (time.monotonic() - start - index / rate))
        writer.close()

    await asyncio.gather(*map(send_requests, range(CONNECTION_COUNT)))
    return sorted(latencies)


async def run_load(node: Node, rate: int, seconds: int) -> Json:
    def create_write() -> bytes:
        return format_request(node, "/v1/writes", create_receipt(random.randrange(SKU_COUNT)))

    def create_read() -> bytes:
        return format_request(node, f"/v1/records/{PARTITION}/stock/{random.randrange(SKU_COUNT):04}")

    writes, reads = await asyncio.gather(
        measure_latencies(node, rate, seconds, create_write), measure_latencies(node, rate // 2, seconds, create_read)
    )
    return {
        f"{name}_p{percentile}_ms": round(latencies[len(latencies) * percentile // 100], 1)
        for name, latencies in (("ack", writes), ("read", reads))
        for percentile in (50, 99)
    }


async def run_watchers(node: Node, prefixes: list[str], pipe: Connection) -> None:
    """Reads the streams, and answers each message on `pipe` with the copies of the last watchers."""
    copies: list[Json] = [{} for _ in range(CHECKED_WATCHER_COUNT)]

    async def read_stream(index: int, reader: asyncio.StreamReader) -> None:
        """`index` is negative, and counts from the last watcher."""
        if index < -len(copies):
            while await reader.read(1 << 20):
                pass
        else:
            await reader.readuntil(b"\r\n\r\n")
            text = b""
            while size := int(await reader.readline(), 16):
                *events, text = (text + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
                for event in events:
                    if event.startswith(b"event: record"):
                        record = json.loads(event.split(b"data: ", 1)[1])
                        copies[index][record["key"]] = record["value"]
        raise RuntimeError(f"the stream of watcher {index} ended")

    async def answer_pipe() -> None:
        pipe.send(None)
        while True:
            await asyncio.sleep(0.02)
            if pipe.poll() and pipe.recv():
                pipe.send(copies)

    streams = [await open_connection(node) for _ in prefixes]
    tasks: list[Awaitable[None]] = [answer_pipe()]
    for index, (reader, writer) in enumerate(streams):
        writer.write(format_request(node, f"/v1/watch/{PARTITION}?prefix={prefixes[index]}"))
        tasks.append(read_stream(index - len(streams), reader))
    await asyncio.gather(*tasks)


def serve_watchers(node: Node, prefixes: list[str], pipe: Connection) -> None:
    asyncio.run(run_watchers(node, prefixes, pipe))


def wait_until_copies_equal(node: Node, prefixes: list[str], pipe: Connection) -> float:
    """Returns the seconds until the checked watchers' copies equal the view."""
    start = time.monotonic()
    pages = [node.send_request(f"/v1/records/{PARTITION}?prefix={each}") for each in prefixes[-CHECKED_WATCHER_COUNT:]]
    expected = [{record["key"]: record["value"] for record in page["records"]} for page in pages]
    while time.monotonic() < start + 120:
        pipe.send(True)
        if pipe.recv() == expected:
            return round(time.monotonic() - start, 2)
    raise RuntimeError("a watcher's copy differs from the view after 120 s")


def measure_shape(node: Node, prefixes: list[str], rate: int, seconds: int) -> Json:
    if not prefixes:
        return asyncio.run(run_load(node, rate, seconds))
    pipe, child_pipe = multiprocessing.Pipe()
    watchers = multiprocessing.Process(target=serve_watchers, args=(node, prefixes, child_pipe))
    watchers.start()
    child_pipe.close()
    try:
        pipe.recv()
        initial_seconds = wait_until_copies_equal(node, prefixes, pipe)
        return asyncio.run(run_load(node, rate, seconds)) | {
            "initial_copy_seconds": initial_seconds,
            "final_lag_seconds": wait_until_copies_equal(node, prefixes, pipe),
        }
    finally:
        watchers.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default=DEFAULT_COMMAND)
    parser.add_argument("--watchers", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=500, help="writes a second, with half as many reads")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    shapes = {
        "none": [],
        "10_records_each": [f"stock/{index % 100:03}" for index in range(options.watchers)],
        "1000_records_each": ["stock/"] * options.watchers,
    }
    with start_cluster(options.command) as cluster:
        node = cluster.nodes["site-001-a"]
        node.send_request("/v1/writes/batch", {"writes": [create_receipt(index) for index in range(SKU_COUNT)]})
        measure_shape(node, shapes["10_records_each"], options.rate, options.seconds)
        for _ in range(options.rounds):
            for name, prefixes in shapes.items():
                result = measure_shape(node, prefixes, options.rate, options.seconds)
                print(json.dumps({"watchers": name} | result), flush=True)


if __name__ == "__main__":
    main()
