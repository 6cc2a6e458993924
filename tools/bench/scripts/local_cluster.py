"""A temporary cluster, by default of two sites, driven only through the CLI and HTTP, so that any release works."""

import json
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

DEFAULT_COMMAND = str(Path(__file__).resolve().parents[3] / "oxbow")


@dataclass
class Node:
    url: str
    token: str

    def send_request(self, path: str, body: Json | None = None) -> Json:
        return json.loads(self.fetch_text(path, body))

    def fetch_text(self, path: str, body: Json | None = None) -> str:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(urllib.request.Request(self.url + path, data, headers)) as reply:
            return reply.read().decode()


@dataclass
class Cluster:
    command: str
    directory: str
    nodes: dict[str, Node] = field(default_factory=dict)

    def run_command(self, *words: str) -> str:
        return subprocess.check_output([self.command, *words, "--dir", self.directory], text=True)

    def fetch_status(self) -> Json:
        return json.loads(self.run_command("cluster", "status", "--json").splitlines()[-1])


@contextmanager
def start_cluster(command: str, settings: dict[str, int] | None = None, start_options: Sequence[str] = ("--sites", "2")) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="oxbow-script-") as directory:
        cluster = Cluster(command, directory)
        try:
            options = [f"--set={key}={value}" for key, value in (settings or {}).items()]
            cluster.run_command("cluster", "start", *start_options, "--base-port", "0", *options)
            status = cluster.fetch_status()
            cluster.nodes = {node["name"]: Node(node["url"], status["admin_token"]) for node in status["nodes"]}
            yield cluster
        finally:
            cluster.run_command("cluster", "stop")
