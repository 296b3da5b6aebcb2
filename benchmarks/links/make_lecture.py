#!/usr/bin/env python3
"""Makes one long lecture, as a media folder and as HLS with the very same pictures.

Usage: [MINUTES=40] make_lecture.py CONVOY FOLDER [camera|slides]

Encoding an hour would take longer than the benchmark, so one ingested minute is repeated.
"""

import json
import os
import struct
import subprocess
import sys
import zlib
from pathlib import Path
from typing import Any

MINUTES = int(os.environ.get("MINUTES", 40))
FPS = 25
PICTURES = {
    # A detailed still background, a figure that moves across it, and a sensor's noise.
    "camera": "mandelbrot=s=1280x720:r=25,trim=end_frame=1,loop=1499:1,setpts=N/25/TB[room];"
    "testsrc2=s=340x520:r=25:d=60[figure];"
    "[room][figure]overlay=x=450+300*sin(t/2):y=160+30*sin(t*2),noise=alls=5:allf=t",
    "slides": "color=white:s=1280x720:r=25:d=60,"
    + ",".join(
        f"drawtext=fontsize=30:x=60:y={50 + 62 * line}:text='Slide %{{eif\\:t/15\\:d}}, point {line}."
        f" The residual falls by %{{eif\\:{line + 3}*trunc(t/15+7)\\:d}} when the step is halved'"
        for line in range(10)
    ),
}
SOUND = "anoisesrc=d=60:c=pink:a=0.1"


def ffmpeg(*words: str | Path) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-y", *words], check=True)


def read_payloads(file: Path) -> list[bytes]:
    records = file.read_bytes()
    payloads, at = [], 0
    while at < len(records):
        (size,) = struct.unpack_from("<I", records, at)
        payloads.append(records[at + 8 : at + 8 + size])
        at += 8 + size
    return payloads[: 60 * FPS]


def write_repeated(folder: Path, rendition: dict[str, Any], payloads: list[bytes]) -> None:
    offsets = []
    with (folder / f"{rendition['prefix']}frames").open("wb") as frames:
        for number, payload in enumerate(payloads * MINUTES):
            if number % FPS == 0:
                offsets.append(frames.tell())
            crc = zlib.crc32(struct.pack("<II", rendition["salt"], number) + payload)
            frames.write(struct.pack("<II", len(payload), crc) + payload)
        rendition["bytes"] = frames.tell()
    index = struct.pack(f"<{len(offsets) + 1}Q", *offsets, rendition["bytes"])
    (folder / f"{rendition['prefix']}index").write_bytes(index)


def write_hls(folder: Path, rendition: dict[str, Any], payloads: list[bytes]) -> str:
    """Returns the rendition's lines of the main playlist."""
    name = str(rendition["width"])
    pictures, minute = folder / "minute.h264", folder / "minute.mp4"
    pictures.write_bytes(b"".join(each[2 + each[0] + 256 * each[1] :] for each in payloads))
    ffmpeg("-r", str(FPS), "-i", pictures, "-c", "copy", minute)
    ffmpeg(
        *("-stream_loop", str(MINUTES - 1), "-i", minute, "-i", folder / "sound.m4a", "-c", "copy"),
        *("-hls_time", "2", "-hls_playlist_type", "vod", "-hls_segment_type", "fmp4"),
        *("-hls_fmp4_init_filename", f"{name}.mp4", folder / f"{name}-.m3u8"),
    )
    mean = 8 * sum(map(len, payloads)) // 60
    return (
        f"#EXT-X-STREAM-INF:BANDWIDTH={rendition['peak_bits_per_second']},AVERAGE-BANDWIDTH={mean},"
        f"RESOLUTION={name}x{rendition['height']},"
        f'CODECS="{rendition["picture_codec"]},mp4a.40.2"\n{name}-.m3u8\n'
    )


def main(convoy: str, folder: Path, kind: str) -> None:
    hls, source = folder / "hls", folder / "minute.mp4"
    hls.mkdir(parents=True)
    ffmpeg(
        *("-f", "lavfi", "-i", PICTURES[kind], "-f", "lavfi", "-i", SOUND),
        *("-t", "60", "-crf", "14", "-preset", "ultrafast", source),
    )
    ffmpeg("-stream_loop", str(MINUTES - 1), "-i", source, "-vn", "-b:a", "64k",
           "-aac_coder", "fast", hls / "sound.m4a")
    ingest = [convoy, "ingest", str(source), "--title", kind, "--media", str(folder / "library")]
    lecture = folder / "library/lectures" / subprocess.check_output(ingest, text=True).strip()
    source.unlink()

    file = json.loads((lecture / "lecture.json").read_text())
    recording = file["lecture"]["recording"]
    playlist = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n"
    for rendition in recording["renditions"]:
        payloads = read_payloads(lecture / f"{rendition['prefix']}frames")
        write_repeated(lecture, rendition, payloads)
        playlist += write_hls(hls, rendition, payloads)
    recording.update(frames=MINUTES * 60 * FPS, thumbnails_file="")
    recording.pop("sound_alone", None)
    fields = json.dumps(file["lecture"], sort_keys=True, separators=(",", ":"))
    file["checksum"] = zlib.crc32(fields.encode())
    (lecture / "lecture.json").write_text(json.dumps(file))
    (hls / "main.m3u8").write_text(playlist)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), (sys.argv[3:] or ["camera"])[0])
