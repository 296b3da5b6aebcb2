"""Words a merged report for people. The verdict comes last."""

from collections import Counter
from collections.abc import Iterator

from results import Json

LISTED = 8


def counts(by_name: Json) -> str:
    return ", ".join(f"{name} {count:,}" for name, count in by_name.items()) or "none"


def worst_seconds(by_second: Json) -> str:
    return counts({f"{at} s:": count for at, count in Counter(by_second).most_common(LISTED)})


def length(stall: Json) -> float:
    return float(stall["end"] - stall["start"])


def resources(cluster: Json) -> Iterator[str]:
    for role, used in cluster["roles"].items():
        yield (
            f"{role}: {used['processes']} processes, {used['cpu_seconds'] / cluster['sampled_seconds']:.2f} "
            f"cores on average; the largest used {used['peak_cores_of_one_process']} cores and "
            f"{used['peak_memory_bytes'] >> 20} MiB"
        )
    for field in ("peak_busy", "mean_stolen", "peak_stolen", "peak_packets_a_second"):
        values = Counter({host: used[field] for host, used in cluster["hosts"].items()})
        yield f"The hosts with the highest {field}: {counts(dict(values.most_common(4)))}"


def for_each_viewer(costs: Json) -> Iterator[str]:
    yield f"Processor time for each playing viewer, in microseconds a second: {counts(costs['processor_microseconds'])}"
    yield "Packets a second for each playing viewer, on the hosts of"
    for roles, packets in costs["packets"].items():
        yield f"  {roles}: {counts(packets)}"


def machines_at_fault(split: Json, hosts: Json) -> Iterator[str]:
    row = "  {:<28}{:<22}{:>8}{:>12}{:>13}{:>17}".format
    if split:
        yield row("The machine at fault", "Roles", "Stolen", "Violations", "Unexplained", "Too many frames")
    for name, found in list(split.items())[:LISTED]:
        roles, stolen = (hosts[name]["roles"], f"{hosts[name]['mean_stolen']:.0%}") if name in hosts else ("", "")
        yield row(name, roles, stolen, *(f"{found[key]:,}" for key in ("all", "unexplained", "too_many_frames")))
    if rest := list(split.values())[LISTED:]:
        yield f"  {len(rest)} others have {sum(found['all'] for found in rest):,}"


def edges(found: Json) -> Iterator[str]:
    row = "{:<10}{:>14}{:>10}{:>22}{:>9}{:>11}".format
    yield row("Edge", "Peak viewers", "Capacity", "Its range in 10 min", "Refused", "Handovers")
    for name, edge in found["each"].items():
        yield row(name, edge["peak_viewers"], edge["capacity"], f"{edge['capacity_variation']:.1%}",
                  edge["refused"], edge["handovers_offered"])
    for measure, ratio in found["fullest_over_mean"].items():
        yield f"The fullest edge over the mean, by {measure}: usually {ratio['median']}, at most {ratio['max']}"


def stalls(report: Json) -> Iterator[str]:
    for failure in report["failed_hosts"]:
        yield f"{failure['host']} failed at {failure['time']} s"
    found = report["stalls"]
    blamed = sum(bool(stall["blame"]) for stall in found)
    yield f"The probe saw {len(found)} stalls beyond the rate budget, and Convoy may have caused {blamed}"
    by_second = {round(s["start"]): s for s in sorted(found, key=length)}
    for stall in sorted(by_second.values(), key=length, reverse=True)[:LISTED]:
        yield "  " + stall["text"]


def starts(players: Json) -> Iterator[str]:
    slow = players["slow_starts"]
    stages = {f"stage {name}": times for name, times in slow["by_stage"].items()}
    for way, times in {"all": players["first_frame_ms"], **slow["by_way"], **stages}.items():
        yield (
            f"  first frames, {way}: {times['count']:,}, median {times['p50']:.0f} ms, p99.9 "
            f"{times['p999']:.0f} ms, max {times['max']:.0f} ms; "
            f"{times.get('slow', sum(slow['by_second'].values())):,} over {slow['over_ms']:.0f} ms"
        )
    yield f"  the seconds with most of those: {worst_seconds(slow['by_second'])}"


def group(name: str, players: Json, hosts: Json) -> Iterator[str]:
    hours = max(players["viewer_hours"], 0.1)
    handovers, recovery = players["handovers"], players["recovery_ms"]
    yield f"{name} players: {players['students']:,} students, {hours:,.1f} viewer-hours, {players['refused']:,} refused"
    if players["refused"]:
        yield f"  refusals: {counts(players['refused_by_reason'])}; most at {worst_seconds(players['refused_by_second'])}"
    yield f"  violations: {counts(players['violations'])}"
    yield f"  rate violations a viewer-hour: {players['rate_violations_per_viewer_hour']}"
    yield f"  explained: {players['explained']:,}, which touch {players['share_touched']:.2%} of the students"
    yield f"  unexplained: {counts(players['unexplained'])}; beside {counts(players['unexplained_beside'])}"
    rest = [each for each in players["every_violation"] if not each["explained"]]
    places = Counter(f"{each['edge']} at {each['until'] // 10 * 10:.0f} s:" for each in rest)
    yield f"  most of them: {counts(dict(places.most_common(LISTED)))}"
    yield from machines_at_fault(players["by_machine_at_fault"], hosts)
    yield (
        f"  failures: {recovery['viewers']:,} victims went on within {recovery['max']:.0f} ms; "
        f"{players['unexplained_outages']:,} outages with no failure"
    )
    yield (
        f"  handovers: {handovers['offered']:,} offered ({handovers['offered'] / hours:.3f} a viewer-hour), "
        f"{handovers['completed']:,} completed; {players['connections_opened']:,} connections opened "
        f"({players['connections_opened'] / max(players['students'], 1):.2f} a student)"
    )
    yield from starts(players)


def lines(report: Json) -> Iterator[str]:
    sections = [resources(report["cluster"]), for_each_viewer(report["for_each_viewer"])]
    sections += [edges(report["edges"]), stalls(report)]
    hosts = report["cluster"]["hosts"]
    sections += [group(name.title(), report[name], hosts) for name in ("distant", "near") if report[name]]
    for section in sections:
        yield from section
        yield ""
    for name, streams in (report["over_sim"] or {}).items():
        yield (
            f"Streams per playing viewer, {name}: {streams['real']:.2%}, which is {streams['over']:+.1%} "
            f"over the simulated {streams['simulated']:.2%}"
        )
    yield "; ".join([f"Verdict: {report['verdict']['result']}", *report["verdict"]["reasons"]])
