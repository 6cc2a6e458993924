#!/usr/bin/env python3
"""Writes the inputs with which `oxbow import --bulk` is measured: pallets in random key order.

The partitions of one input are links to one file, which the loader does not notice.
"""

import argparse
import base64
import json
import random
from collections.abc import Iterable, Iterator
from pathlib import Path

SMALL_PALLET_COUNT = 1_000_000
LARGE_PALLET_COUNT = 100_000
SMALL_FIELD_COUNT = 34
SMALL_FIELD_LENGTH = 22


def generate_csv_lines(generator: random.Random) -> Iterator[str]:
    yield "pallet_id,location,sku,weight"
    for index in range(SMALL_PALLET_COUNT):
        location = f"{'ABCDEFGH'[index % 8]}{generator.randrange(64):02}-{index % 4}"
        yield f"{generator.randrange(10**17, 10**18)},{location},A{generator.randrange(10**7):07},{generator.randrange(2000)}"


def generate_json_lines(generator: random.Random) -> Iterator[str]:
    """Half of the pallets have one long text, and half have many small fields."""
    for index in range(LARGE_PALLET_COUNT):
        text = base64.urlsafe_b64encode(generator.randbytes(600)).decode()
        value = {"location": f"A{generator.randrange(64):02}-1"}
        if index % 2:
            value["notes"] = text + " Keep dry. Do not stack." * 12
        else:
            value |= {f"f{field:02}": "L-" + text[field * SMALL_FIELD_LENGTH :][:SMALL_FIELD_LENGTH] for field in range(SMALL_FIELD_COUNT)}
        yield json.dumps({"key": f"pallet/{generator.randrange(10**17, 10**18)}", "value": value}, separators=(",", ":"))


def write_partitions(directory: Path, lines: Iterable[str], partition_count: int) -> None:
    directory.mkdir(parents=True)
    files = [directory / f"site-{index + 1:03}.{directory.name}" for index in range(partition_count)]
    with files[0].open("w") as output:
        output.writelines(line + "\n" for line in lines)
    for file in files[1:]:
        file.hardlink_to(files[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets the directories csv and jsonl")
    parser.add_argument("--partitions", type=int, default=24, help="of each input; default: %(default)s")
    options = parser.parse_args()
    generator = random.Random()
    write_partitions(options.output_directory / "csv", generate_csv_lines(generator), options.partitions)
    write_partitions(options.output_directory / "jsonl", generate_json_lines(generator), options.partitions)


if __name__ == "__main__":
    main()
