# The baseline

The tag `baseline` is commit `cc57e02360efb13b0353c3b33d409922bd8319c2`:
the first whole system, with the snapshot planner and one frame
a write. Later versions are [measured against it](../docs/viewer-cost.md).

| Acceptance run with `convoy bench` | Commit | Machine | Result |
|---|---|---|---|
| 5,000 `steady-brief` viewers for 300 s, 3 edges, 10 stream servers | `cc57e02` | 8 cores | No violation or refusal. 20.9% streams per viewer in the last minute, and bytes agree within 0.3% |
| The same with no buffer, 4 edges | `cc57e02` | 8 cores | No violation or refusal. 21.4% |
| `release-night` at scale 0.1 for 900 s, 3 edges | `cc57e02` | 8 cores, and 12 shared | Edges saturated. Stopped |
| The same, 9 edges, three times | `cc57e02` | 32 cores, load average 40 to 110 | Two stopped for violations. The third ended with 1,546 rate violations, one late start and one refusal |
| The same, 9 edges, through `scripts/hosts` and `convoy load` | `cc57e02` | 18 separate machines | No violation or refusal. First frame p99.9 38 ms |
| The same, 5 edges, through `convoy bench` | `00968d8` | 10 cores set aside | No violation or refusal. First frame p99.9 16 ms |

So the baseline passed the 15-minute run on separate machines, and never on one: it needs about nine quiet cores, and
had none. We kept the tag there all the same, because it comes before any speed work.
