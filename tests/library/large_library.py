"""What a start and an edit cost with a store 30 ms away. Usage: large_library.py CONVOY WEED LECTURES"""

import json
import random
import sys
import tempfile
import time
import zlib
from pathlib import Path

from store import Cluster, Distance, Store, wait_until

CONVOY, WEED = (str(Path(name).resolve()) for name in sys.argv[1:3])
SAMPLE = Path(__file__).parent.parent / "adapters/media/format-2/lectures/100000/lecture.json"
FIRST, LAST = 100000, 99999 + int(sys.argv[3])
NODES = 3  # Two edges and a stream server.


def fill(store, folder):
    """Descriptions alone, as different from each other as real ones."""
    (folder / "descriptions").mkdir(parents=True)
    file = json.loads(SAMPLE.read_text())
    lecture = file["lecture"]
    for number in range(FIRST, LAST + 1):
        lecture.update(title=random.randbytes(12).hex(), origin=random.randbytes(12).hex())
        for rendition in lecture["recording"]["renditions"]:
            salt = random.getrandbits(32)
            rendition.update(salt=salt, prefix=f"{salt:08x}.", bytes=random.getrandbits(29))
        file["checksum"] = zlib.crc32(json.dumps(lecture, sort_keys=True, separators=(",", ":")).encode())
        (folder / f"descriptions/{number}").write_text(json.dumps(file, indent=2))
    files = f"{folder}/descriptions/[{FIRST}-{LAST}]"
    store.request("PUT", "lectures/descriptions/", "-T", files, "--retry", "3", "--parallel").check_returncode()
    store.request("PUT", "lectures/changed", "--data", "00c0ffee00c0ffee").check_returncode()


def measure(cluster, distance):
    def newest_title():
        try:
            return json.loads(cluster.get("v1/lectures"))["lectures"][0]["title"]
        except OSError:
            return None

    def report(what, work, settled):
        began, before = time.monotonic(), distance.answered_bytes
        work()
        wait_until(what, settled, seconds=300)
        seconds = time.monotonic() - began
        time.sleep(6)
        print(f"{what}: {seconds:.1f} s, {(distance.answered_bytes - before) / NODES / 1000:.0f} kB for each node")

    report("A start with no summary", cluster.start, newest_title)
    cluster.stop()
    assert len(cluster.json("lectures")["lectures"]) == LAST - FIRST + 1
    report("A start", cluster.start, newest_title)
    for title in ("The first edit", "Another edit"):
        report(title, lambda: cluster.run("lectures", "edit", LAST, "--title", title), lambda: newest_title() == title)


with tempfile.TemporaryDirectory(prefix="convoy-large-") as name:
    store = Store(WEED, Path(name, "store"))
    distance = Distance(store.port)
    distance.delay = 0.03
    cluster = Cluster(CONVOY, Path(name, "cluster"), distance, stream_servers=1)
    try:
        fill(store, Path(name, "bucket"))
        measure(cluster, distance)
    finally:
        cluster.stop()
        store.stop()
