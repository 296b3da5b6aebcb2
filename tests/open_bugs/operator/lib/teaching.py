"""An ingested lecture, and its teacher's calls to the studio."""

from rig import address, json, subprocess, urllib


def add_lecture(cluster, seconds, course="17", **options):
    recording = cluster.folder / "recording.mp4"
    subprocess.run(["ffmpeg", "-loglevel", "error", "-y", "-f", "lavfi", "-i", "testsrc=s=128x72:r=25", "-f", "lavfi", "-i", "sine",
                    "-t", str(seconds), "-pix_fmt", "yuv420p", recording], check=True)
    return json.loads(cluster.must("ingest", recording, "--course", course, "--json", **options))["id"]


def teacher(cluster, method, path, body=None, course="17"):
    token = cluster.must("token", "teacher", "--course", course, "--teacher")
    url = f"http://{address('studio-1')}/v1/studio{path}{'&' if '?' in path else '?'}course={course}"
    request = urllib.request.Request(url, body and json.dumps(body).encode(), method=method,
                                     headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as answer:
        return json.load(answer)


def write_trace(path, rows):
    path.write_text("time,student,action,lecture,value\n" + "".join(",".join(map(str, row)) + "\n" for row in sorted(rows)))
    return path
