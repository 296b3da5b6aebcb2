#!/usr/bin/env python3
"""Shows to which edges a browser offers a TLS ticket, when all of them would accept it.

Run it in a network namespace of its own: unshare --net browsers.py chromium|firefox-esr
It needs Debian's libnss3-tools.
"""

import base64
import hashlib
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

DIALS = [
    ("a first connection", "a.localhost:7401"),
    ("the same edge again", "a.localhost:7401"),
    ("another port of that host", "a.localhost:7402"),
    ("another host with the same certificate", "b.localhost:7401"),
]
PAGE = f"""<script type="module">
for (const [index, [, edge]] of {[list(dial) for dial in DIALS]}.entries()) {{
  const socket = new WebSocket(`wss://${{edge}}/${{index}}`);
  await new Promise((done) => (socket.onclose = done));
  await new Promise((done) => setTimeout(done, 500));
}}</script>"""
finished = threading.Event()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.close_connection = True
        if not isinstance(self.connection, ssl.SSLSocket):
            self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n{PAGE}".encode())
            return
        key = self.headers["Sec-WebSocket-Key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
        accept = base64.b64encode(hashlib.sha1(key.encode()).digest()).decode()
        head = "HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        self.wfile.write(f"{head}Sec-WebSocket-Accept: {accept}\r\n\r\n".encode() + b"\x88\0")
        self.rfile.read(2)
        index = int(self.path[1:])
        print(f"{DIALS[index][0]}: {'resumed' if self.connection.session_reused else 'full'}")
        if index == len(DIALS) - 1:
            finished.set()


def shell(script: str, folder: Path) -> None:
    subprocess.run(script, shell=True, check=True, cwd=folder, capture_output=True)


def main() -> None:
    folder = Path(tempfile.mkdtemp())
    chromium = sys.argv[1] == "chromium"
    database = ".pki/nssdb" if chromium else "."
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    shell(
        f"""ip link set lo up && {new} -keyout ca.key -out ca.crt -subj /CN=authority &&
        {new} -keyout key -out crt -subj /CN=edge -CA ca.crt -CAkey ca.key \
          -addext basicConstraints=CA:FALSE \
          -addext subjectAltName=DNS:a.localhost,DNS:b.localhost &&
        mkdir -p {database} && certutil -d sql:{database} -N --empty-password &&
        certutil -d sql:{database} -A -n authority -t C,, -i ca.crt""",
        folder,
    )
    shared = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)  # One context has one key for its tickets.
    shared.load_cert_chain(folder / "crt", folder / "key")
    for port in (7400, 7401, 7402):
        server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        if port != 7400:
            server.socket = shared.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    options = ["--no-sandbox", "--remote-debugging-port=0"] if chromium else ["--profile", "."]
    with subprocess.Popen(
        [sys.argv[1], "--headless", *options, "http://localhost:7400/"],
        cwd=folder,
        env={"HOME": str(folder), "PATH": "/usr/bin:/bin"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as browser:
        finished.wait(60)
        browser.terminate()
    shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main()
