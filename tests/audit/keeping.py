"""Scenarios about the stored positions: backups, erasure, damaged files and new layouts."""

import json
import time
from contextlib import closing
from pathlib import Path

from bare import read_position, require, require_position
from cluster import Cluster, address_of
from faults import fail, restart
from ownership import Device
from stage import Stage

ERASED = "Erased-Q7xv9KwZ3pLm"  # Shares no text with another id, so compression leaves it whole.
NEIGHBOUR = ERASED[:8]
SALVAGE_LIMIT = 8.0
REWRITE_LIMIT = 15.0


def save(cluster: Cluster, student: str, *positions: int) -> None:
    """Each in a viewing of its own, which then goes first."""
    for position in positions:
        with closing(Device(cluster, student, cluster.up("edge")[0])) as device:
            device.press(position)


def renew(cluster: Cluster, node: str, old_disk: Path | None = None) -> None:
    cluster.kill(node)
    cluster.swap_disk(node, old_disk)
    cluster.start(node)
    cluster.await_ready(node)


def restore_under_load(stage: Stage) -> None:
    """The load's students save on after the backup, so the record shows a step back in time."""
    cluster = stage.cluster
    stage.at(12)
    for student in ("earlier", "later", "absent", "looked"):
        save(cluster, student, 10, 20, 30, 1000)
    stage.at(15)
    cluster.operate("positions", "backup", cluster.folder / "first")
    save(cluster, "absent", 700)
    cluster.operate("positions", "backup", cluster.folder / "second")
    stage.at(23)
    cluster.operate("positions", "restore", cluster.folder / "first")
    require_position(cluster, "absent", 700)


def restore_after_a_disaster(stage: Stage) -> None:
    cluster = stage.cluster
    cluster.kill(*cluster.roles["store"])
    for node in cluster.roles["store"]:
        cluster.swap_disk(node, None)
    cluster.start(*cluster.roles["store"])
    cluster.found_store()
    cluster.await_ready(*cluster.nodes)
    require_position(cluster, "looked", 0)
    save(cluster, "later", 50000)
    with closing(Device(cluster, "earlier", "edge-1")) as playing:
        playing.press(5)
        for backup, absent in (("first", 1000), ("second", 700), ("first", 700)):
            cluster.operate("positions", "restore", cluster.folder / backup)
            expected = {"later": 50000, "earlier": 5, "looked": 1000, "absent": absent}
            for student, position in expected.items():
                require_position(cluster, student, position)
        answer = playing.go_on(6)
        require(answer["type"] == "saved", f"after a restore, a playing device got {answer}")
    save(cluster, "absent", 3)
    cluster.operate("positions", "restore", cluster.folder / "second")
    require_position(cluster, "absent", 3)


def files_that_name(cluster: Cluster, student: str) -> list[str]:
    found = []
    for path in cluster.folder.glob("store-?/**/*"):
        try:
            found += [str(path)] if path.is_file() and student.encode() in path.read_bytes() else []
        except FileNotFoundError:
            pass  # RocksDB has just replaced it.
    return found


def require_erased(cluster: Cluster, when: str) -> None:
    exported = json.loads(cluster.operate("positions", "export", ERASED))
    require(exported["positions"] == exported["opened"] == [], f"{when}, export gives {exported}")
    require_position(cluster, NEIGHBOUR, 77)


def erasure(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(10)
    save(cluster, NEIGHBOUR, 77)
    with closing(Device(cluster, ERASED, "edge-1")) as playing:
        playing.press(4000)
        require(cluster.exported_frames(ERASED) == [4000], "export lacks the position")
        require(bool(files_that_name(cluster, ERASED)), "the search of the files finds nothing")
        cluster.operate("positions", "backup", cluster.folder / "backup")
        cluster.freeze("store-2")
        old_disk = cluster.copy_disk("store-2")
        cluster.wake("store-2")
        cluster.operate("positions", "erase", ERASED)
        require_erased(cluster, "after erase")
        answer = playing.go_on(4100)
        require(answer["type"] == "unsaved", f"after erase, a playing device got {answer}")
    require_erased(cluster, "after a save of the old viewing")
    stage.at(15)
    renew(cluster, "store-2", old_disk)
    cluster.kill("store-3")
    require_erased(cluster, "with an old disk")
    cluster.operate("positions", "restore", cluster.folder / "backup")
    require_erased(cluster, "after a restore")
    restart(stage, stage.now() + 1, "store-3")
    cluster.await_ready("store-3")
    # An old disk, and the restore, brought the id back into files. The docs allow a week for those.
    save(cluster, second := ERASED[::-1], 5)
    cluster.operate("positions", "erase", second)
    erased = stage.now()
    while files := files_that_name(cluster, second):
        require(stage.now() < erased + REWRITE_LIMIT, f"an erased id is still in {files}")
        time.sleep(0.5)
    stage.note(f"an erased id left the replicas' files in {stage.now() - erased:.1f} s")


def erasure_lasts(stage: Stage) -> None:
    cluster = stage.cluster
    require_erased(cluster, "after a restart of everything")
    require(read_position(cluster, ERASED) == 0, "an erased student continues")
    save(cluster, ERASED, 12)
    cluster.operate("positions", "restore", cluster.folder / "backup")
    require_position(cluster, ERASED, 12)


def spoil(path: Path, offset: int) -> None:
    """Flips four bytes. Doing so again mends the file."""
    with path.open("r+b") as file:
        file.seek(offset)
        flipped = bytes(byte ^ 0xFF for byte in file.read(4))
        file.seek(offset)
        file.write(flipped)


def damage_replica(stage: Stage, node: str, pattern: str) -> None:
    cluster = stage.cluster
    cluster.kill(node)
    cluster.reap(node)
    path = max((cluster.folder / node).glob(pattern), key=lambda path: path.stat().st_size)
    spoil(path, path.stat().st_size // 3)
    cluster.start(node)
    began = stage.now()
    while not ((stats := cluster.stats(node)).get("salvages") and stats["serving"]):
        require(stage.now() < began + SALVAGE_LIMIT, f"{node} has not salvaged its {path.name}")
        time.sleep(0.1)
    stage.note(f"{node} serves {stage.now() - began:.1f} s after a start with a bad {path.name}")


def damaged_replicas(stage: Stage) -> None:
    """In the end, only the two replicas that were damaged are left to answer."""
    cluster = stage.cluster
    stage.at(13)
    cluster.kill("store-1")
    restart(stage, 13, "store-1")  # A start writes the log into a table.
    cluster.await_ready("store-1")
    stage.at(16)
    damage_replica(stage, "store-1", "*.sst")
    stage.at(25)
    damage_replica(stage, "store-2", "*.log")
    stage.at(34)
    renew(cluster, "store-3")
    fail(stage, "kill", "store-3", stage.now() + 1)


def shards(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(14)
    cluster.operate("positions", "add-shard", *(address_of(f"store-{n}") for n in (4, 5, 6)))
    stage.note("a shard is added")
    stage.at(20)
    cluster.kill("store-1", "store-5")
    restart(stage, 24, "store-5")
    cluster.await_ready("store-5")
    cluster.operate("positions", "replace", address_of("store-1"), address_of("store-7"))
    cluster.retire("store-1")
    stage.note("store-7 has the place of the dead store-1")
    cluster.kill("store-2", "store-4")
    restart(stage, stage.now() + 4, "store-2", "store-4")
