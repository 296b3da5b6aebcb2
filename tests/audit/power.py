"""Power loss on one machine: a replica keeps only what its file system had written to its disk."""

import subprocess
from pathlib import Path

from cluster import Cluster
from stage import Stage


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True)


def give_own_disks(cluster: Cluster) -> None:
    for node in cluster.roles["store"]:
        folder, disk = cluster.folder / node, cluster.folder / f"{node}.disk"
        folder.mkdir()
        run("truncate", "--size=1G", disk)
        run("mkfs.ext4", "-q", disk)
        run("mount", "-o", "loop", disk, folder)


def lose_power(stage: Stage) -> None:
    cluster = stage.cluster
    stage.at(stage.history.end - 0.5)
    stage.history.end = stage.now()
    cluster.kill(*cluster.nodes)
    # Unmounting writes out what was never synced, so the replicas come back on copies made before.
    folders = [cluster.folder / node for node in cluster.roles["store"]]
    for folder in folders:
        run("cp", folder.with_suffix(".disk"), folder.with_suffix(".copy"))
    cluster.reap(*cluster.nodes)
    for folder in folders:
        run("umount", folder)
        run("mount", "-o", "loop", folder.with_suffix(".copy"), folder)
    stage.note("every process killed, and unsynced writes dropped")
