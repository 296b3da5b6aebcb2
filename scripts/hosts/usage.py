"""Sums up what each role, host and edge used. Times are Unix times."""

import re
from collections import defaultdict
from itertools import pairwise
from operator import itemgetter
from statistics import mean, median

from results import Json, Results
from stalls import Machine, packet_rate, share_of_ticks

CAPACITY = "room"
CAPACITY_SPAN = 600
SAMPLE_SECONDS = 4
PACKET_COUNTERS = {
    "protocol": ("segments_in", "segments_out", "resent"),
    "interface": ("packets_in", "packets_out", "dropped"),
}


def series(samples: list[Json], start: float, end: float, *keys: str) -> list[list[Json]]:
    found = defaultdict(list)
    needed, key_of = set(keys), itemgetter(*keys)
    for sample in samples:
        if start <= sample["time"] <= end and needed <= sample.keys():
            found[key_of(sample)].append(sample)
    return list(found.values())


def rise(samples: list[Json], field: str) -> float:
    """A counter that falls has started again from 0."""
    values = [float(sample[field]) for sample in samples]
    return sum(new - old if new >= old else new for old, new in pairwise(values))


def role_of(life: list[Json]) -> str:
    return re.sub(r"-\d+$", "", life[0]["process"])


def cluster(results: Results, machines: dict[str, Machine], start: float, end: float) -> Json:
    lives = defaultdict(list)
    hosts = {}
    for host, machine in machines.items():
        samples = results.objects(host, "samples.jsonl")
        for life in series(samples, start, end, "process", "birth"):
            lives[role_of(life)].append(life)
        seconds = list(machine.seconds(0, end - start).values())
        sent = {s[0]["interface"]: rise(s, "sent") for s in series(samples, start, end, "interface")}
        hosts[host] = {
            "roles": results.roles_on(host),
            "mean_busy": round(share_of_ticks(machine.between(0, end - start), "busy"), 2),
            "peak_busy": round(max(share_of_ticks(uses, "busy") for uses in seconds), 2),
            "mean_stolen": round(share_of_ticks(machine.between(0, end - start), "stolen"), 3),
            "peak_stolen": round(max(share_of_ticks(uses, "stolen") for uses in seconds), 2),
            "peak_packets_a_second": round(max(map(packet_rate, seconds))),
            "bytes_sent": {name: round(count) for name, count in sent.items() if count},
        }
    roles = {}
    for role, all_lives in sorted(lives.items()):
        steps = [list(step) for life in all_lives for step in pairwise(life)]
        peak = max((rise(step, "cpu") / rise(step, "time") for step in steps), default=0)
        roles[role] = {
            "processes": len(all_lives),
            "cpu_seconds": round(sum(rise(life, "cpu") for life in all_lives), 2),
            "peak_cores_of_one_process": round(peak, 2),
            "peak_memory_bytes": max(sample["memory"] for life in all_lives for sample in life),
        }
    return {"sampled_seconds": end - start, "roles": roles, "hosts": hosts}


def for_each_viewer(results: Results, start: float, report: Json) -> Json:
    """What a playing viewer costs each second, over the report's span.

    Packets are summed over the hosts that have the same roles. A tunnel's show at both of its interfaces.
    """
    viewers = report["playing_viewers"]
    if not viewers:
        return {"processor_microseconds": {}, "packets": {}}
    since, until = start + report["from"], start + report["to"]
    processor: dict[str, float] = defaultdict(float)
    packets: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for host in results.folders:
        samples = results.objects(host, "samples.jsonl")
        times = [sample["time"] for sample in samples if since <= sample["time"] <= until]
        if len(set(times)) < 2:
            continue
        viewer_seconds = viewers * (times[-1] - times[0])
        for life in series(samples, since, until, "process", "birth"):
            processor[role_of(life)] += 1e6 * rise(life, "cpu") / viewer_seconds
        for key, fields in PACKET_COUNTERS.items():
            for counters in series(samples, since, until, key):
                for field in (field for field in fields if rise(counters, field)):
                    name = f"{counters[0][key]} {field}"
                    packets[results.roles_on(host)][name] += rise(counters, field) / viewer_seconds
    return {
        "processor_microseconds": {role: round(used, 1) for role, used in sorted(processor.items())},
        "packets": {roles: {name: round(count, 3) for name, count in sums.items()} for roles, sums in packets.items()},
    }


def edges(results: Results, start: float, since: float, end: float) -> Json:
    """Balance is judged from `since`, among the edges that are ready."""
    samples = [s for host in results.hosts_of("edge") for s in results.objects(host, "edges.jsonl")]
    each = {}
    moments: dict[int, dict[str, Json]] = defaultdict(dict)
    for life in series([s for s in samples if s.get("ready")], start, end, "name"):
        name = life[0]["name"]
        lately = [s[CAPACITY] for s in life if s["time"] >= life[-1]["time"] - CAPACITY_SPAN]
        each[name] = {
            "peak_viewers": max(sample["viewers"] for sample in life),
            "capacity": round(median(lately)),
            "capacity_variation": round((max(lately) - min(lately)) / max(median(lately), 1), 3),
            "refused": round(rise(life, "refused")),
            "handovers_offered": round(rise(life, "handovers_offered")),
            "series": [
                [round(s["time"] - start), s["viewers"], s[CAPACITY], s["refused"], s["handovers_offered"]]
                for s in life
            ],
        }
        for sample in (sample for sample in life if sample["time"] >= since):
            # Twice the period, so that every edge has a sample in it.
            moments[int(sample["time"] - start) // (2 * SAMPLE_SECONDS)][name] = sample

    def fullest(fills: list[list[float]]) -> Json:
        ratios = [max(fill) / mean(fill) for fill in fills if any(fill)] or [1]
        return {"median": round(median(ratios), 2), "max": round(max(ratios), 2)}

    seen = [list(moment.values()) for moment in moments.values()]
    return {
        "each": dict(sorted(each.items(), key=lambda item: (len(item[0]), item[0]))),
        "fullest_over_mean": {
            "viewers": fullest([[s["viewers"] for s in all_] for all_ in seen]),
            "share": fullest([[s["viewers"] / max(s[CAPACITY], 1) for s in all_] for all_ in seen]),
        },
    }
