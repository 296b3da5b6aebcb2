"""Reads the numbered steps of the changelog's latest upgrade, and takes a running cluster through them."""

import argparse
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from shutil import rmtree

from cluster import Cluster

CHANGELOG = Path(__file__).resolve().parents[2] / "CHANGELOG.md"
ROLES = {"directors": "director", "replicas": "store", "edges": "edge", "stream servers": "stream", "studios": "studio"}
ACTION = re.compile(rf"Install the package|Restart the (?:{'|'.join(ROLES)})|`convoy [^`]+`")


def read_actions(changelog: Path) -> list[str]:
    """In their order. It fails for a step that it cannot follow."""
    section = changelog.read_text().split("### Upgrading from ")[1].split("\n#")[0]
    actions: list[str] = []
    for step in re.findall(r"^\d+\. (.*)", section, re.MULTILINE):
        if not (found := ACTION.findall(step)):
            raise ValueError(f"no action is known in the step {step!r}")
        actions += [action.strip("`") for action in found]
    return actions


class Upgrade:
    """A subclass adds faults to a step by overriding its method."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.backups = 0

    def follow(self) -> None:
        for action in read_actions(self.options.changelog):
            print(action)
            if action == "Install the package":
                self.install()
            elif action == "Restart the replicas":
                self.restart_replicas()
            elif action.startswith("Restart the "):
                self.restart_role(ROLES[action.removeprefix("Restart the ")])
            elif action == "convoy positions raise-format":
                self.raise_format()
            else:
                self.run(*action.split()[1:])
        behind = [node for node in self.cluster.nodes[1:] if self.program_of(node) != self.options.new]
        if behind:
            raise ValueError(f"no step restarts {behind}")

    def program_of(self, node: str) -> Path:
        return Path(f"/proc/{self.cluster.processes[node].pid}/exe").resolve()

    def install(self) -> None:
        self.cluster.program = self.options.new

    def restart_replicas(self) -> None:
        for node in self.cluster.roles["store"]:
            self.cluster.restart(node)

    def raise_format(self) -> None:
        self.cluster.operate("positions", "raise-format")

    def restart_role(self, role: str) -> None:
        nodes = self.cluster.roles.get(role, [])
        for group in [nodes] if role == "edge" and self.options.together else [[node] for node in nodes]:
            self.cluster.restart(*group)
            self.cluster.await_ready(*group)

    def run(self, command: str, *words: str) -> None:
        if command == "ROLE":
            for node in self.cluster.nodes[1:]:
                self.cluster.operate(node.split("-")[0], *(node if word == "NAME" else word for word in words))
            return
        self.backups += "FILE" in words
        backup = self.cluster.folder / f"step-{self.backups}.backup"
        self.cluster.operate(command, *(backup if word == "FILE" else word for word in words))


def rehearse(parser: argparse.ArgumentParser, run: Callable[[argparse.Namespace, Path], None]) -> int:
    """Calls `run` in namespaces of its own, and keeps the logs if that fails."""

    def program(path: str) -> Path:
        return Path(path).resolve()

    parser.add_argument("old", type=program, help="the convoy program of 0.6.0 or a later release")
    parser.add_argument("new", type=program)
    parser.add_argument("--changelog", type=Path, default=CHANGELOG, help="whose steps it follows")
    parser.add_argument("--together", action="store_true", help="tell all edges to stop in the same moment")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["hostname", "localhost"], check=True)
        run(options, options.inside)
        return 0
    folder = tempfile.mkdtemp(prefix="convoy-upgrade-")
    alone = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
    code = subprocess.call([*alone, sys.executable, "-uB", *sys.argv, f"--inside={folder}"])
    if code:
        print(f"the logs are in {folder}")
    else:
        rmtree(folder)
    return code
