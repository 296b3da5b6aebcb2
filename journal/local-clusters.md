# How `convoy bench` lays out a cluster on one machine

**Problem.** A bench run has to measure the cluster's code, not its own layout. It must size itself
from a trace that it has never seen, and work while other runs use the same machine.

## Viewers per edge: the first guess was twice too high

The first rule was 3,000 viewers an edge. Runs of a few hundred viewers held every promise with it, and
said nothing about it. Then `release-night` at scale 0.1, on an 8-core virtual machine, had 338 rate
violations between 290 and 330 s. One edge had filled its core: viewers whose buffers are still empty
need up to 14 writes a second, and a write cost about 17 µs there.

Adding edges was not enough by itself. The director fills an edge to four fifths of its capacity
before it uses the next, so with a fixed capacity the new ones stay empty. Now both move together:

| Case | Edges | Capacity of each |
|---|---|---|
| Cores to spare | One per 1,500 viewers, up to half the cores | 4/3 of its share, at least 2,000 |
| Few cores | One per 3,000, as more would only share a core | 4/3 of its share |
| `--edges N` | N | 4/3 of its share, however small, so that all N are used |

Each requested edge fault adds an edge, and shares are counted over the survivors.

## The load runs in child processes

Threads in the bench process would have been simpler. But the limit on open files was 20,000 on the
development machine, and the `steady` workloads have 20,000 viewers. Starting `convoy load --part`
several times would parse a trace of up to 10 million rows once for each part, and cannot share
standard input. So bench parses it once and forks, one part for every half of the limit: a viewer
holds two sockets while it moves. The generator's CPU and memory are then measured like any role's.

## Ports

Binding port 0 does not work here, because store replicas and etcd's members must know each other's
addresses before any of them starts, and replicas keep theirs in the layout on disk. Probing for a
free port and closing it leaves a gap in which a second run picks the same one, and a port from the
kernel's outgoing range can be taken by any connection while its node restarts. So a run claims blocks
of 100 ports below that range, each by binding an abstract Unix socket. The claim ends with the process,
however it dies. Eight end-to-end tests at a time have run this way with no collision.

## A test that was wrong

The test that replaces all three store replicas in turn failed at the third: the new node could not
find the store, since every address in `store.shards` was dead by then. The test had skipped a step that
an operator must take too, and nothing told them so. `convoy positions replace` now prints the new
`store.shards` line, and the test updates its config after each replacement. Its checks are unchanged.
