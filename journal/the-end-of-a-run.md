# The end of a run

**The generator broke the night after its trace had ended, by stopping everybody within 1.5 s.** It now stops at most 10,000 viewers a second.

## How we knew

[Two shortened nights](towards-the-full-night.md#beside-040) had rate violations in windows that ended 1.3 s after the trace. A whole night with 88,645 viewers then had none in its 860 s,
and 3,191 from 861.27 s on. We read `/proc/stat` five times a second across its end:

| | Busy cores of 32 | Runnable threads |
|---|---|---|
| The trace's last two seconds | 17 to 20 | 14 to 54 |
| The 1.5 s of stops | 30 to 31 | 58 to 88 |
| The second after them | Under 5 | 2 or 3 |

The host took under one core throughout. A stop is a halt, a save and its answer, and the closing of two connections, one of them the standby.
That is about as many writes as a second of play. So 59,000 stops a second were two thirds of another night, on a machine that was three fifths full.
Those who were still playing read their frames up to 648 ms late.

| Guess | Why it was wrong |
|---|---|
| Something expires 30 s after the frozen edge's victims recover, which in the shortened night is also at 421.3 s | The whole night had nothing at 671 s |
| A thread that has finished holds up the others | The processes ended a second after the last stop, when the machine was idle |

## Options

| | Verdict |
|---|---|
| Judge nothing after the trace's end | It would excuse windows of viewers who are still playing |
| Stop all at one instant, so that nobody is left to suffer | The last saves are checked too, and would meet a worse burst |
| **Spread the stops by the size of the audience** | The trace has no such burst. Every viewer is judged until they stop. Runs of under 20,000 viewers end as before |

A shortened night now has about 1% more viewer-seconds than under 0.4.0, which counts against it in a comparison.

## What it leaves

A real audience that leaves at 59,000 a second would bring its own processors, but the edges' half of the work is real. We have not run that by itself.
