"""Prometheus with the packaged rules, and nginx with the settings that `convoy proxy` writes."""

from rig import json, os, port, subprocess, until, urllib

RULES = os.path.abspath("packaging/alerts.yml")


def fetch(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=3) as answer:
        return json.load(answer)["data"]


class Prometheus:
    def __init__(self, cluster):
        folder = cluster.folder
        (folder / "token").write_text(cluster.must("token", "prometheus", "--monitor"))
        targets = [f"127.0.0.1:{port(node) + 1000}" for node in cluster.nodes]
        job = {"job_name": "convoy", "authorization": {"credentials_file": str(folder / "token")},
               "static_configs": [{"targets": targets}]}
        settings = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [RULES], "scrape_configs": [job]}
        (folder / "prometheus.yml").write_text(json.dumps(settings))
        subprocess.Popen(["prometheus", f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb",
                          "--web.listen-address=127.0.0.1:9090"], stderr=(folder / "prometheus.log").open("w"))
        until(lambda: len(self.query("up==1")) == len(targets), "Prometheus does not scrape every node", 60)

    def query(self, text):
        try:
            return fetch("http://127.0.0.1:9090/api/v1/query?query=" + urllib.request.quote(text))["result"]
        except OSError:
            return []

    def alerts(self):
        """Those that are pending or firing, by name."""
        return {alert["labels"]["alertname"]: alert["state"] for alert in fetch("http://127.0.0.1:9090/api/v1/alerts")["alerts"]}


PROXY_SETTINGS = 'proxy.url = "https://127.0.0.1:9443"\ntls.authority = "keys/tls.crt"'


def start_nginx(cluster):
    folder, keys = cluster.folder, cluster.folder / "keys"
    (folder / "site.pem").write_text((keys / "tls.crt").read_text() + (keys / "tls.key").read_text())
    (folder / "authority.crt").write_text(cluster.must("keys", "authority") + "\n")
    text = cluster.must("proxy", "nginx", "--certificate", folder / "site.pem", "--authority", folder / "authority.crt")
    paths = "".join(f"{kind}_temp_path {folder}/nginx-{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(text.replace("access_log off;", "access_log off;" + paths))
    return subprocess.Popen(["nginx", "-c", folder / "nginx.conf", "-e", folder / "nginx.log",
                             "-g", f"daemon off; pid {folder}/nginx.pid;"], start_new_session=True)
