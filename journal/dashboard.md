# A dashboard that tells the truth

## The problem

The dashboard judged each promise by whether a counter of faults had risen. A frozen or dead edge counts nothing,
so with no edge left all four promises were green. A replica that was catching up showed as up, because the
director knew only that its link was open. The faults were of one kind: the absence of bad news was read as good.

## The rule

Only a recent report counts in anything's favour. A promise is *fine* only if every edge reports and a whole
minute is known, and otherwise it is *unknown*. The alert rules follow the same rule, and their first test feeds
them no data at all and expects four alerts.

| Question | Options | Choice, and why |
|---|---|---|
| Who decides what is trouble | The page. The director | The director, for nodes and shards, so that `convoy status` and scripts say the same. The page adds what needs the last minute's history |
| How the director learns that a node cannot serve | It polls `/readyz`. The node says so in its report | The report, which already comes each second. It carries the same words as `/readyz`, so a new reason needs no new code |
| How a dead edge's viewers are counted | Its last count of viewers. Those who reconnect | Those who reconnect. That also covers an edge that restarts at once, a drain that runs out of time, and a change of director |
| How long a dead edge keeps promises unknown | A minute. Until it returns | Until it returns or is drained. An edge that the director has lost may still be serving, badly |

The last choice has a cost. In a large cluster some machine is usually dead, and the promises stay unknown until
an operator acknowledges it with `convoy drain`. A new director also does not know which nodes had stopped in
order, and lists them as down.

The smaller faults had one cause each. Counts went negative because the page joined two directors' histories,
whose counts start from different origins. Ended streams stayed live because the picture's clock moved only when
a stream was seen. Clicks were lost because rows were replaced between press and release.

## Figures that were too high

40 or 70 viewers on a local cluster, before and after:

| Case | True | Before | After | Cause |
|---|---|---|---|---|
| Streams, with two of three servers killed | 20 | up to 38 | 20 | Streams that waited for a slot counted |
| Interruptions then | 34 | 105 in 8 s, and rising | 34 | Each failed retry counted |
| Viewers, with an edge frozen | 70 | 95 | 70 | Its last report counted until it was given up |

A frozen edge's report now counts only until its players would leave, so the chart can dip for a second. The sentences on what ran out moved
from the page to the director, so that `convoy status` has them.
