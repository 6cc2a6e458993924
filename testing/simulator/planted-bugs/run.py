#!/usr/bin/env python3
"""Plants each bug of bugs.toml in a temporary copy, and simulates until a seed catches it.

The checkout and its build never change: only the altered files are compiled, into a temporary
directory that precedes the build on the class path. Needs Python 3.11.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

BUGS_FILE = Path(__file__).resolve().with_name("bugs.toml")
ROOT = BUGS_FILE.parents[3]
LIBRARIES = f"{ROOT}/.build/current/lib/*"
SEEDS_PER_BATCH = (4, 20, 76, 200)
TIMEOUT_SECONDS_PER_SEED = 30


def find_jdk_tool(name: str) -> str:
    script = '. "$0/deploy/bin/find-jdk.sh" && find_jdk && echo "$jdk_home"'
    jdk_home = subprocess.check_output(["sh", "-c", script, ROOT], text=True).strip()
    return f"{jdk_home}/bin/{name}"


def compile_bug(bug: dict, output_directory: str) -> None:
    source = (ROOT / bug["file"]).read_text()
    for original, replacement in bug["substitutions"]:
        if source.count(original) != 1:
            sys.exit(f"{bug['name']}: {bug['file']} has {source.count(original)} of {original!r}")
        source = source.replace(original, replacement)
    copy = Path(output_directory, re.sub(r".*/src/main/\w+/", "", bug["file"]))
    copy.parent.mkdir(parents=True, exist_ok=True)
    copy.write_text(source)
    if copy.suffix == ".java":
        options = ["-proc:none", "-nowarn", "-cp", LIBRARIES, "-d", output_directory]
        subprocess.run([find_jdk_tool("javac"), *options, copy], check=True)
    for change in bug.get("other_files", []):
        compile_bug({"name": bug["name"], **change}, output_directory)


def run_seeds(class_directory: str, first_seed: int, seed_count: int) -> tuple[str, str] | None:
    """Returns the lowest reported seed that failed and its first violation, or None."""
    command = [
        find_jdk_tool("java"),
        "-XX:+UseParallelGC",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        *os.environ.get("OXBOW_JAVA_OPTIONS", "").split(),
        *("-cp", f"{class_directory}:{LIBRARIES}", "io.oxbow.cli.main.OxbowCommand", "simulate"),
        *("--seed", str(first_seed), "--seeds", str(seed_count)),
    ]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=seed_count * TIMEOUT_SECONDS_PER_SEED
    )
    violations = re.findall(r"^seed (\d+): (.*)$", result.stdout, re.MULTILINE)
    if result.returncode != 0 and not violations:
        sys.exit(f"the simulator exited with status {result.returncode}:\n{result.stderr}")
    return min(violations, key=lambda violation: int(violation[0]), default=None)


def find_violation(class_directory: str, max_seed: int) -> tuple[str, str] | None:
    first_seed = 1
    batch_sizes = iter(SEEDS_PER_BATCH)
    while first_seed <= max_seed:
        seed_count = min(next(batch_sizes, SEEDS_PER_BATCH[-1]), max_seed - first_seed + 1)
        if violation := run_seeds(class_directory, first_seed, seed_count):
            return violation
        first_seed += seed_count
    return None


def main() -> int:
    bugs = {bug["name"]: bug for bug in tomllib.loads(BUGS_FILE.read_text())["bug"]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; default: all")
    parser.add_argument("--max-seed", type=int, default=500, help="default: %(default)s")
    parser.add_argument("--compile-only", action="store_true", help="check that each bug applies")
    arguments = parser.parse_args()
    if unknown_names := sorted(set(arguments.names) - set(bugs)):
        parser.error(f"unknown bugs {unknown_names}; expected some of {list(bugs)}")

    subprocess.run([ROOT / "oxbow", "--help"], check=True, stdout=subprocess.DEVNULL)
    missed_count = 0
    for name in arguments.names or bugs:
        with tempfile.TemporaryDirectory(prefix="oxbow-planted-") as directory:
            compile_bug(bugs[name], directory)
            if arguments.compile_only:
                continue
            violation = find_violation(directory, arguments.max_seed)
        if violation:
            print(f"{name}: caught by seed {violation[0]}: {violation[1][:200]}", flush=True)
        else:
            missed_count += 1
            print(f"{name}: MISSED by seeds 1 to {arguments.max_seed}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
