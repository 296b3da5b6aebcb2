"""The rules by which merge.sh explains violations, on made-up logs of the probe."""

import sys
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "scripts/hosts"))

import verdict
from stalls import Machine, Probes

EDGES = {"e1", "e2", "e3"}
OTHERS = {"p1", "p2", "p3", "far", "s1", "s2", "d1", "d2", "d3"}
LAYOUT = verdict.Layout({"e1:7400": "e1", "stream-1": "s1"}, [["d1", "d2", "d3", "d4", "d5"]])
START = 1_800_000_000


def probes(events: list[tuple], use=lambda host, time: (20, 1000), zone=frozenset()) -> Probes:
    """An event is (host, kind, time, ms, detail). `use` gives the busy ticks of 40, and packets."""
    machines = {}
    for host in EDGES | OTHERS:
        lines = [f"{kind} {START + at:.3f} {ms} {detail}" for on, kind, at, ms, detail in events if on == host]
        for tenth in range(600):
            busy, packets = use(host, tenth / 10)
            lines.append(f"used {START + tenth / 10:.3f} 100 {busy} {40 - busy} 0 {packets}")
        machines[host] = Machine(host, "\n".join(lines) + "\nheld 18000", START)
    peers = {host: OTHERS if host in EDGES else EDGES for host in machines}
    return Probes(machines, peers, {"far"}, 60, zone)


def explained(seen: Probes, promise: str = "rate", player: str = "p1", time: float = 20.2) -> bool:
    violation = {"promise": promise, "time": time, "until": time + 10, "path": ["e1:7400", "stream-1"]}
    return verdict.explain(violation, player, LAYOUT, seen)["explained"]


STOPPED = ("e1", "stopped", 30, 400, "0")


class Explaining(unittest.TestCase):
    def test_a_stall_must_be_long_on_the_path_and_in_the_window(self) -> None:
        for event, expected in [
            (STOPPED, True),
            (("p1", "stopped", 30, 400, "0"), True),
            (("p1", "held", 30, 400, "e1"), True),
            (("e1", "held", 30, 400, "p1"), True),
            (("e1", "held", 30, 600, "s1"), True),
            (("e1", "held", 30, 400, "s1"), False),
            (("e1", "held", 30, 600, "s2"), False),
            (("e1", "stopped", 30, 240, "0"), False),
            (("e1", "stopped", 31, 400, "0"), False),
            (("e2", "stopped", 30, 400, "0"), False),
            (("p2", "held", 30, 400, "e1"), False),
            (("p1", "held", 30, 400, "e2"), False),
        ]:
            self.assertEqual(explained(probes([event])), expected, event)

    def test_no_stall_explains_a_wrong_frame(self) -> None:
        self.assertFalse(explained(probes([STOPPED]), "order"))

    def test_the_store_needs_a_majority_in_trouble(self) -> None:
        stalls = [(host, "stopped", 30, 900, "0") for host in ("d1", "d2", "d3")]
        self.assertFalse(explained(probes(stalls[:2]), "start"))
        self.assertTrue(explained(probes(stalls), "start"))
        self.assertFalse(explained(probes(stalls), "rate"))

    def test_losses_count_if_a_repair_could_meet_them_too(self) -> None:
        self.assertFalse(explained(probes([("p1", "lost", 30, 40, "e1")])))
        self.assertTrue(explained(probes([("p1", "lost", at, 0, "e1") for at in (30, 30.2)])))
        self.assertFalse(explained(probes([("p1", "lost", at, 0, "e1") for at in (29, 30)])))
        spread = [(host, "lost", 30 + i / 10, 0, "e1") for i, host in enumerate(["p2", "p3", "s2"])]
        self.assertTrue(explained(probes(spread)))
        self.assertFalse(explained(probes(spread[:2])))
        self.assertFalse(explained(probes([("far", "lost", 30, 200, "e1")]), player="far"))

    def test_a_burst_counts_although_its_machine_read_it_only_on_waking(self) -> None:
        calm = "".join(f"used {START + tenth / 10:.3f} 100 20 20 0 1000\n" for tenth in range(300))
        for packets, blamed in [(7000, False), (15000, True)]:
            machine = Machine("e1", calm + f"used {START + 30:.3f} 700 20 20 0 {packets}\n", START)
            self.assertEqual("a burst" in machine.blame(30.05, 1e6), blamed)

    def test_a_stall_that_convoy_caused_explains_nothing(self) -> None:
        def on_the_edge(shape):
            return probes([STOPPED], lambda host, time: shape(time) if host == "e1" else (20, 1000))

        self.assertFalse(explained(on_the_edge(lambda t: (38, 1000))), "full")
        self.assertFalse(explained(on_the_edge(lambda t: (20, 4000 if t in (29.9, 50) else 1000))), "burst")
        self.assertFalse(explained(on_the_edge(lambda t: (20, int(2000 - 10 * abs(t - 30))))), "most ever")
        self.assertTrue(explained(on_the_edge(lambda t: (20, 9000 if t == 30.4 else 1000))), "the backlog")

    def test_a_cut_is_a_failure_of_that_machine_alone_and_no_stall(self) -> None:
        cut = [(host, "silent", 30, 3000, "e1") for host in OTHERS]
        cut += [("e1", "silent", 30, 3000, host) for host in OTHERS]
        healed = [(host, "lost", 30.04, 9000, "e1") for host in OTHERS]
        seen = probes(cut + healed)
        self.assertEqual(seen.failures, [(30, "e1")])
        self.assertEqual(seen.stalls, [])

    def test_a_zone_with_most_edges_fails_without_those_who_talked_to_it(self) -> None:
        zone = frozenset({"e1", "e2", "s1", "d1"})
        paths = [(edge, other) for edge in EDGES for other in OTHERS if (edge in zone) != (other in zone)]
        cut = [(a, "silent", 30, 3000, b) for path in paths for a, b in (path, path[::-1])]
        seen = probes(cut, zone=zone)
        self.assertEqual(seen.failures, [(30, host) for host in sorted(zone)])
        self.assertEqual(seen.stalls, [])


class Splitting(unittest.TestCase):
    @staticmethod
    def split(events: list[tuple], text: str = "-5.40% from nominal at the socket by pace and -5.2% by count") -> dict:
        violation = {"promise": "rate", "time": 20.2, "until": 30.2, "path": ["e1:7400"], "text": text}
        return verdict.by_machine([verdict.explain(violation, "p1", LAYOUT, probes(events))])

    def test_a_paths_stall_belongs_to_the_end_that_is_in_more_trouble(self) -> None:
        held = ("p1", "held", 30, 400, "e1")
        for beside, machine in [
            ([], verdict.ONE_PATH),
            ([("p2", "held", 30.1, 300, "e1")], "e1"),
            ([("e2", "held", 30.1, 300, "p1")], "p1"),
            ([("p2", "held", 40, 300, "e1")], verdict.ONE_PATH),
            ([("p2", "held", 30.1, 300, "e1"), ("p1", "stopped", 30, 300, "0")], "p1"),
        ]:
            self.assertEqual(list(self.split([held, *beside])), [machine], beside)

    def test_unexplained_and_overfull_windows_are_counted_apart(self) -> None:
        self.assertEqual(self.split([STOPPED]), {"e1": {"all": 1, "unexplained": 0, "too_many_frames": 0}})
        overfull = self.split([], "+4.90% from nominal at the socket by pace and +5.2% by count")
        self.assertEqual(overfull, {verdict.NO_STALL: {"all": 1, "unexplained": 1, "too_many_frames": 1}})

    def test_a_long_stall_is_found_behind_later_short_ones(self) -> None:
        seen = probes([("e1", "stopped", 15, 6000, "0"), ("e1", "stopped", 16, 300, "1")])
        self.assertEqual([stall.start for stall in seen.during(20.2, 30.2, [{"e1"}])], [15])


class Deciding(unittest.TestCase):
    @staticmethod
    def result(counted: int, listed: int, refused: int = 0, gaps: tuple = ()) -> str:
        report = {
            "violations": {"order": 0, "rate": counted, "fraction": 0},
            "refused": refused,
            "students": 100,
            "minutes": [],
        }
        violations = [{"promise": "rate", "student": i, "explained": True} for i in range(listed)]
        return verdict.decide(report, verdict.tally(report, violations), None, list(gaps))["result"]

    def test_the_rule(self) -> None:
        self.assertEqual(self.result(0, 0), "pass")
        self.assertEqual(self.result(5, 5), "pass")
        self.assertEqual(self.result(6, 6), "no result")
        self.assertEqual(self.result(5, 4), "fail")
        self.assertEqual(self.result(0, 0, refused=1), "fail")
        self.assertEqual(self.result(0, 0, gaps=("a part is missing",)), "no result")


if __name__ == "__main__":
    unittest.main()
