# Links and timers that sleep

## The problem

With no viewer, each link between an edge and a stream server took about 46 packets and 1.5 ms a second in 0.4.0, so 600 nodes kept 7.4 cores busy.
[Resting](resting-servers.md) could at best halve that. A thousand nodes on two cores need a mechanism that does not grow with the links.

## What we chose

| Question | Answer | Not built |
|---|---|---|
| Who ends the beats? | The edge offers, and the server agrees. A node of 0.4.0 does neither, so its links beat on | Closing idle links, which puts four round trips before a start |
| How does an edge know a sleeping server's load? | The server tells of each change by 1/32 of its room. With under 1/16 left for newcomers, all links wake | Asking before each start |
| What if it has frozen unseen? | The first overdue answer has the edge call the roll of all sleeping links, and ask one that answers. So a start loses 120 ms and a round trip, however many are dead | Trying one after another, which is too late at the third. Waking all links after a failure, which is the old cost at the worst time |
| Is a failure noticed as soon? | On a link with a stream, yes. An edge with viewers keeps one link awake, and sleeping links that fail with it are given up with it | An empty edge that is cut off from its servers needs up to 6 s, where it needed 0.8. The director sees a frozen node as before |

While loads are under 20%, an edge gathers its streams on four servers, or one for each 32 streams. Otherwise 100 viewers would wake all of its links.
An edge with no viewer, a server whose links all sleep, and the node's own review no longer set short timers.

## Measured

`benchmarks/control/idle.py` runs 200 edges, 800 stream servers, five replicas and two directors, here on eight cores of a busy virtual machine.
The changes were not timed apart, and 0.4.0 was not run with this program.

| Idle, in two runs | Cores | Wake-ups a second, for each process |
|---|---|---|
| Stream servers | 0.49, 0.51 | 12 |
| Edges | 0.42, 0.41 | 17 |
| Store | 0.28, 0.28 | 1,100 |
| Directors | 0.13, 0.13 | 780 |
| All | **1.33, 1.33** | |

By the timers that are left, that is mostly beats to the director and roll calls of the store, each twice a second.

**Those eight cores did not carry 20,000 viewers**, in the one run that we made. Starts were late from about 7,000 on, before any failure, and the cluster collapsed,
with 10,466 refusals and 279,000 violations. It has not been tried on more cores.
With 2,000 viewers, one run came through all three failures with no refusal and no violation, and its victims went on within 0.51 s.
It idled on 1.11 cores, but those few viewers took the nodes to 5.6: a node that is awake at all still pays for its short timers.

## What went wrong

- **Started all at once on four cores, the cluster did not form**, in two runs of two. The store and the director get no more of a core than any other process. Edges that
  miss the store dial relays and witnesses, and a profile suggests that this keeps the cores full. The benchmark starts 20 nodes at a time.
- A node that slept from its start had not read its gauges, and admitted a class with no idea of its link. It now stays awake until it has.
- We first gathered streams up to 1.25 times the mean load. A drain in a full cluster then took too long for its test.
- A promise that ended was too small to be news, so a server kept a tenth of a slot until the next roll call.

## On 32 cores

At e70ff5a1, in one run with seed 9341, the 1,000 nodes idled on 1.41 cores. They carried 20,000 viewers on 10.2, through all three failures, with no violation or refusal.
