import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.js";

/** HAProxy, with the settings that `convoy proxy` writes. */
export async function startProxy(cluster: Cluster, port: number): Promise<ChildProcess> {
  const put = async (name: string, text: string): Promise<string> => {
    await writeFile(join(cluster.folder, name), `${text}\n`);
    return join(cluster.folder, name);
  };
  const key = (name: string) => readFile(join(cluster.folder, "keys", name), "utf8");
  const settings = await cluster.convoy(
    ...["proxy", "haproxy", "--listen", `127.0.0.1:${port}`],
    ...["--certificate", await put("site.pem", (await key("tls.crt")) + (await key("tls.key")))],
    ...["--authority", await put("authority.crt", await cluster.convoy("keys", "authority"))],
  );
  // As older Safari does in a frame, for the browsers that say so.
  const noCookies = "$&\n  http-request del-header Cookie if { req.hdr(X-No-Cookies) -m found }";
  const edited = settings.replace(/^ *(user|group) .*/gm, "").replace(/^ *bind .*/m, noCookies);
  const file = await put("haproxy.cfg", edited);
  const started = spawn("haproxy", ["-f", file], { stdio: "ignore" });
  for (; ; await sleep(50)) {
    assert.equal(started.exitCode, null);
    const socket = connect(port, "127.0.0.1");
    const connected = await once(socket, "connect").catch(() => undefined);
    socket.destroy();
    if (connected) return started;
  }
}
