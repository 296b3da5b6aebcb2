"""Reads the output folders that host.sh has filled."""

import json
import lzma
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def text_of(file: Path) -> str:
    """What host.sh has compressed of the file, and then what it has not."""
    packed = file.with_name(file.name + ".xz")
    earlier = lzma.decompress(packed.read_bytes()) if packed.exists() else b""
    return (earlier + (file.read_bytes() if file.exists() else b"")).decode(errors="replace")


@dataclass(frozen=True)
class Process:
    name: str
    role: str
    host: str
    port: str
    interface: str
    zone: str


class Results:
    def __init__(self, folder: Path) -> None:
        self.folders: dict[str, Path] = {}
        for file in sorted(file for file in folder.rglob("host") if file.is_file()):
            host = file.read_text().strip()
            if self.folders.setdefault(host, file.parent) != file.parent:
                raise ValueError(f"{self.folders[host]} and {file.parent} are both from {host}")
        listed = next((f for f in self.folders.values() if (f / "processes").exists()), None)
        if listed is None:
            raise ValueError(f"{folder} holds no output of a host that ran the load")
        rows = (listed / "processes").read_text().splitlines()
        self.processes = [Process(*row.split()[:6]) for row in rows]
        self.parsed: dict[tuple[str, str], list[Json]] = {}
        self.distant = set((listed / "distant").read_text().split())

    def hosts_of(self, role: str) -> set[str]:
        return {process.host for process in self.processes if process.role == role}

    def roles_on(self, host: str) -> str:
        return "+".join(dict.fromkeys(process.role for process in self.processes if process.host == host))

    def words(self, name: str) -> list[str]:
        """Those in every host's file of that name."""
        return [word for host in self.folders for word in self.text(host, name).split()]

    def servers_of(self, zone: str) -> set[str]:
        """A zone's students do not fail with it."""
        hosts = {process.host for process in self.processes if process.zone == zone and process.role != "load"}
        if not hosts:
            raise ValueError(f"no node stands in a zone named {zone}")
        return hosts

    def text(self, host: str, name: str) -> str:
        return text_of(self.folders[host] / name) if host in self.folders else ""

    def objects(self, host: str, name: str) -> list[Json]:
        if (host, name) in self.parsed:
            return self.parsed[host, name]
        objects = self.parsed[host, name] = []
        for line in self.text(host, name).splitlines():
            try:
                objects.append(json.loads(line))
            except ValueError:
                pass  # A host that lost power may have left half a line.
        return objects
