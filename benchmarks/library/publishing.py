#!/usr/bin/env python3
"""Times a teacher's upload until a student can watch it, beside plain FFmpeg making the same renditions.

The recording is generated: 1080p slides with a speaker in a corner, and a synthetic voice.
Each program takes its turn in each round. Run it under scripts/own-network.
"""

import argparse
import base64
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

SLIDE = ",".join(
    f"drawtext=fontsize=28:x=60:y={50 + 62 * line}:text='Slide %{{eif\\:t/15\\:d}}, point {line}."
    " The residual falls by a third when the step is halved'"
    for line in range(12)
)
PICTURE = (
    f"color=white:s=1920x1080:r=1,{SLIDE},fps=30[slides];"
    "mandelbrot=s=480x270:r=30,trim=end_frame=1,loop=-1:1,setpts=N/30/TB[room];testsrc2=s=130x200:r=30[figure];"
    "[room][figure]overlay=x=170+100*sin(t/2):y=60,noise=alls=5:allf=t[speaker];[slides][speaker]overlay=1420:790"
)
SOUND = (
    "flite=text='The residual falls by a third when the step is halved.',aloop=-1:200000,aresample=48000[voice];"
    "anoisesrc=c=pink:a=0.003[room];[voice][room]amix,aformat=channel_layouts=stereo"
)
CLIP_SECONDS = 30
RUNGS = (("1920:1080", 2560), ("1280:720", 1280), ("854:480", 560), ("480:270", 200))
PART_BYTES = 8 << 20


def ffmpeg(*words: str | Path) -> None:
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-y", *words], check=True)


def record(minutes: float, folder: Path) -> Path:
    clip, file = folder / "clip.mp4", folder / "lecture.mp4"
    inputs = ["-f", "lavfi", "-i", PICTURE, "-f", "lavfi", "-i", SOUND]
    ffmpeg(*inputs, "-t", str(CLIP_SECONDS), "-pix_fmt", "yuv420p", "-preset", "veryfast", "-g", "60", clip)
    ffmpeg("-stream_loop", str(round(minutes * 60 / CLIP_SECONDS) - 1), "-i", clip, "-c", "copy", file)
    return file


def childrens_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def seconds_of_tree(process: int) -> float:
    """Its processor time, with that of all that descend from it, living or not."""
    fields = Path(f"/proc/{process}/stat").read_text().rsplit(")", 1)[1].split()
    children = [child for task in Path(f"/proc/{process}/task").iterdir() for child in children_of(task)]
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(map(seconds_of_tree, children))


def children_of(task: Path) -> list[int]:
    try:
        return [int(child) for child in (task / "children").read_text().split()]
    except FileNotFoundError:
        return []


def plain_ffmpeg(file: Path, folder: Path) -> tuple[float, float, str]:
    graph = "fps=25,split=4[in0][in1][in2][in3]"
    outputs: list[str | Path] = []
    for rung, (size, ceiling) in enumerate(RUNGS):
        graph += f";[in{rung}]scale={size}[out{rung}]"
        x264 = f"keyint=50:min-keyint=50:scenecut=0:bframes=0:crf=24:vbv-maxrate={ceiling}:vbv-bufsize={ceiling}"
        outputs += ["-map", f"[out{rung}]", "-preset", "veryfast", "-x264-params", x264, folder / f"{rung}.h264"]
    outputs += ["-map", "0:a", "-c:a", "libopus", "-b:a", "64k", "-frame_duration", "40", folder / "sound.opus"]
    began, busy = time.monotonic(), childrens_seconds()
    ffmpeg("-i", file, "-filter_complex", graph, *outputs)
    return time.monotonic() - began, childrens_seconds() - busy, ""


def through_a_studio(convoy: str, file: Path, folder: Path) -> tuple[float, float, str]:
    """The processor time is the whole local cluster's, from the end of the upload."""
    with subprocess.Popen([convoy, "up", "--folder", folder], stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout
            site = next(line for line in up.stdout if line.startswith("Catalogue")).split()[1].split("/#")[0]
            command = [convoy, "token", "ada", "--course", "17", "--teacher", "--config", str(folder / "convoy.toml")]
            token = subprocess.check_output(command, text=True).strip()

            def ask(method: str, url: str, body: bytes | None = None, **headers: str) -> Any:
                headers = {name.replace("_", "-"): value for name, value in headers.items()}
                headers |= {"Authorization": f"Bearer {token}", "Tus-Resumable": "1.0.0"}
                request = urllib.request.Request(url, body, headers, method=method)
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                    return response.headers["Location"] or json.loads(response.read() or "null")

            studio = ask("GET", f"{site}/v1/studios")[0]
            metadata = f"course {base64.b64encode(b'17').decode()},filename {base64.b64encode(b'a.mp4').decode()}"
            length = str(file.stat().st_size)
            upload = studio + ask("POST", f"{studio}/v1/uploads", Upload_Length=length, Upload_Metadata=metadata)
            with file.open("rb") as source:
                for offset in range(0, file.stat().st_size, PART_BYTES):
                    kind = "application/offset+octet-stream"
                    ask("PATCH", upload, source.read(PART_BYTES), Upload_Offset=str(offset), Content_Type=kind)
            began, busy = time.monotonic(), seconds_of_tree(up.pid)
            while (status := ask("GET", upload))["state"] not in ("done", "failed"):
                time.sleep(0.5)
            assert status["state"] == "done" and not status["findings"], status
            while True:
                try:
                    lecture = ask("GET", f"{site}/v1/lectures/{status['lecture']}")
                    break
                except urllib.error.HTTPError as refusal:
                    assert refusal.code in (403, 404)  # The edge has not heard of it yet.
                    time.sleep(0.1)
            rates = ", ".join(f"{each['height']}p {each['mean_kbit_s']}" for each in lecture["renditions"])
            return time.monotonic() - began, seconds_of_tree(up.pid) - busy, f"{rates} kbit/s"
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="builds of convoy, or the word ffmpeg")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="convoy-publishing-") as scratch:
        file = record(options.minutes, Path(scratch))
        print(f"{options.minutes:g} minutes on {len(os.sched_getaffinity(0))} cores", flush=True)
        for program in options.programs * options.rounds:
            with tempfile.TemporaryDirectory(dir=scratch) as name:
                folder = Path(name)
                plain = program == "ffmpeg"
                wall, busy, rates = plain_ffmpeg(file, folder) if plain else through_a_studio(program, file, folder)
            print(f"{program}: {wall:.1f} s, {busy / 60 / options.minutes:.2f} core-hours an hour. {rates}", flush=True)


if __name__ == "__main__":
    main()
