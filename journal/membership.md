# Membership: links decide, etcd only elects

etcd's leases take 2 s at least, and can be revoked wrongly. So a node is alive while the director hears
it, and etcd is asked only who the director is. Two rules make a lost lease harmless: the holder stays
until etcd names somebody else, and a standby that hears the holder does not stand.

The map is not kept in etcd. Every edge has a copy, so a new director listens for a second and takes the
newest, with its clock. Drain orders are held by both the node and etcd, and the node's word wins, so
old data cannot bring an order back.

## The collapse at 1,000 processes

The first design passed with 1,000 nodes in the simulated network, and in its first run with 1,000 real
processes on 12 cores. The next two real runs never recovered. The simulated network charges no
processor time, and that was what ran out: the idle links between edges and stream servers take about
10 of the 12 cores, and the director stalled for 100–900 ms at a time.

| How a member treats a slow director | Runs with 1,000 processes that finished |
|---|---|
| Calls one at a time, and hangs up after 1 s, or after 1.8 s once joined (up to commit acb90ce) | 1 of 3 |
| Calls all at once and waits; the elected one speaks first. Still hangs up after 1.8 s once joined | 0 of 1 |
| The same, and keeps a silent link for 10 s while it calls the others | 6 of 6 |

The machine was shared and its load varied between the runs, so the table is weaker evidence than the
logs. In the first design's last run the director declared stream servers up 6,059 times and down 6,014
times in a minute: it was greeting callers who had gone, and each false arrival made edges dial. We
thought that patience while joining would cure it. The cluster then formed, and fell apart after the
director was killed: members that had joined gave up on the new one, and their handshakes slowed it more.

A new link always costs a slow director more than the old one. In the simulated network, a director that
stalls for 4 s in every 6 sent 7.4 times its usual bytes under the first design, and sends under 1.1
times now. The test `SlowDirector` holds it to that.

Keeping the link brought three faults to light, all through the simulated tests:

- A member that could send but not hear stayed on the map for 11 s. Now its beats stop when the
  director is silent.
- After a stall the director removed its own node, whose beats had stalled with it. The first design did
  that too. Now its own stall suspends removals.
- A member that had itself stalled then waited for a director who had nothing to answer. Now it sends
  one last beat.

## Stream server subsets

If only edges chose, some server would be in few subsets or none. If only servers chose, some edge would
have too few. So both choose, by the same hash: a server its 6 best edges, and an edge its 24 best
servers. In the test, 40 edges whose demand differs fourfold fill 85% of 200 servers with none past 90%,
where the recovery reserve begins.

## The control plane at 0.3.0

`benchmarks/control/run.py 100` runs 100 real nodes and etcd on two cores, with no viewers. These are the worst of three runs of 0.3.0.
A node sends and receives 80 bytes a second, and the director takes 2% of a core. A killed edge is off the other maps in 0.63 s, and a frozen
one in 1.7 s. All nodes find the next director in 3.6 s. A stall of 600 ms changes no map.
