"""A real lecture, of which each stream server has a copy that can be damaged."""

import os
import shutil
import struct
import subprocess
from collections import Counter
from contextlib import closing
from pathlib import Path

from bare import Viewer, require
from cluster import Cluster
from findings import Findings, Run
from keeping import spoil
from rate import check_rate
from record import FRAME_RATE
from stage import Stage

LECTURE = 100000
BEGIN = 8
PLAYS_FOR = 32
STARTS = (0, 10, 20, 30)  # Seconds into the lecture: too far apart to merge.
LAST_STAND = 80  # Where every copy is damaged for a while.


def frames_file(cluster: Cluster, server: str = "") -> Path:
    """The picture is so small that the lecture has one rendition."""
    (path,) = (cluster.folder / f"library{server}/lectures/{LECTURE}").glob("*.frames")
    return path


def ingest(cluster: Cluster, *options: str | Path) -> None:
    video = cluster.folder / "lecture.mp4"
    source = ["-f", "lavfi", "-i", "testsrc=size=160x90:rate=25:duration=100"]
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *source, str(video)], check=True)
    cluster.operate("ingest", video, *options)


def give_own_copies(cluster: Cluster) -> None:
    ingest(cluster, "--not-restored")
    for server in cluster.roles["stream"]:
        copy = shutil.copytree(cluster.folder / "library", cluster.folder / f"library{server}")
        cluster.environments[server] = os.environ | {"CONVOY_LIBRARY_FOLDER": str(copy)}


class Lecture:
    """The payloads and their offsets, read from the good copy as docs/library.md describes it."""

    def __init__(self, cluster: Cluster) -> None:
        data, offset = frames_file(cluster).read_bytes(), 0
        self.payloads: list[bytes] = []
        self.offsets: list[int] = []
        while offset < len(data):
            (size,) = struct.unpack_from("<I", data, offset)
            self.offsets.append(offset := offset + 8)
            self.payloads.append(data[offset : (offset := offset + size)])

    def viewer(self, cluster: Cluster, student: str, second: int) -> Viewer:
        viewer = Viewer(cluster, student, "edge-1")
        viewer.lecture, viewer.payload = LECTURE, lambda _, frame: self.payloads[frame]
        viewer.play(frame=second * FRAME_RATE)
        return viewer


def watcher(stage: Stage, lecture: Lecture, second: int, sources: dict[int, str]) -> str:
    """Must notice nothing, by every measure of order and rate."""
    run, found, moves = Run(FRAME_RATE), Findings("watcher"), -1
    with closing(lecture.viewer(stage.cluster, f"watcher-{second}", second)) as viewer:
        while (now := stage.now()) < BEGIN + PLAYS_FOR:
            message = viewer.expect("frames", "source", "interrupted", "detached", "rewound")
            if message["type"] == "source":
                moves += sources.get(second) != message["server"]
                sources[second] = message["server"]
                stage.watch.light_viewers[message["server"]].add(second)
                continue
            require(message["type"] == "frames", f"at {now:.1f} s, got {message}")
            run.times += [stage.now()] * (viewer.frames - len(run.times))
            viewer.send("beat")
    run.end = run.times[-1]
    check_rate("socket", run, [], found)
    require(not found.violations, f"{found.violations}")
    return f"moved {moves} times, and the worst window was {found.worst_rate:.1%} off"


def at_the_last_copy(stage: Stage, lecture: Lecture) -> str:
    """No damaged frame may come, and the lecture goes on once the files are mended."""
    cluster, bad = stage.cluster, LAST_STAND * FRAME_RATE
    files = [frames_file(cluster, server) for server in cluster.roles["stream"]]
    for path in files:
        spoil(path, lecture.offsets[bad])
    with closing(lecture.viewer(cluster, "last", LAST_STAND - 4)) as viewer:
        told = viewer.expect("interrupted", "detached", within=7)
        require(viewer.due <= bad, f"got to frame {viewer.due}, past the damaged {bad}")
    for path in files:
        spoil(path, lecture.offsets[bad])
    with closing(lecture.viewer(cluster, "last", LAST_STAND - 2)) as mended:
        while mended.due <= bad:
            mended.expect("frames", within=1)
    return f"{told} at frame {viewer.due}, and played through {bad} once it was mended"


def damaged_copies(stage: Stage) -> None:
    cluster, lecture = stage.cluster, Lecture(stage.cluster)
    sources: dict[int, str] = {}
    stage.at(BEGIN - 2)
    stage.begin(at_the_last_copy, lecture)
    stage.at(BEGIN)
    for second in STARTS:
        stage.begin(watcher, lecture, second, sources, remark=f" {second}")
    for how, second in (("flipped", BEGIN + 10), ("truncated", BEGIN + 20)):
        stage.at(second)
        ((server, _),) = Counter(sources.values()).most_common(1)
        hit = [start for start, source in sources.items() if source == server]
        ahead = [lecture.offsets[(start + second - BEGIN + 5) * FRAME_RATE] for start in hit]
        if how == "truncated":
            os.truncate(frames_file(cluster, server), min(ahead))
        for offset in ahead if how == "flipped" else []:
            spoil(frames_file(cluster, server), offset)
        stage.at(second + 9)
        stayed = [start for start in hit if sources[start] == server]
        require(not stayed, f"viewers played on through the {how} copy of {server}")
        stage.note(f"{len(hit)} left the {how} copy of {server}")
