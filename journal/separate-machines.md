# Failures on separate machines

Until now, power loss had been tested only with `store_load` on early store code, and cuts only over
loopback. A killed process loses nothing that its kernel holds, so no test with players could have
noticed a missing `fsync`. Every run is listed here, and each was made once.

## Set-up

Commit `4cae788`, with TLS, on 14 virtual machines with AMD EPYC cores. Their speeds can differ by a
factor of two, and their traffic goes through tunnels with a round trip of at least 2 ms. We wanted 21.

| Machines | Cores each | Run |
|---|---|---|
| 5 | 1 | 20 stream servers of 50 slots |
| 3 | 2 | A store replica, a director and a member of etcd each |
| 3 | 6 | An edge each |
| 3 | 6 | A part of `convoy load --record` each. These never failed |

`scripts/hosts` made the bundle and started the nodes. The traffic is the audit's: a class of 3,000, 820
viewers alone on their lectures, and ten visitors a second, at 83 to 85% of the slots.
[The audit's judge](../tests/audit/README.md#judging-a-run-of-your-own) read the records, and a bare
client then continued as every student. The scripts that caused the faults fit only those machines, so
they are not in the repository.

To time a fault, every machine sent the players' machines a UDP packet each 20 ms. A fault's time is
the last packet before the silence, so the recoveries below are a little overstated.

## Power loss on every machine

All eleven cluster machines fell silent within 60 ms and lost their unsynced writes. In these runs the
players left before anything was restarted, since a later save would hide a lost one.

| Run | Students with an acknowledged position | Lost | All nodes ready after their start | Violations before the cut |
|---|---|---|---|---|
| At 20 s | 3,875 | 0 | 1.8 s | 0 |
| At 23 s | 3,874 | 0 | 1.9 s | 0 |
| An emptied replica is 32% through its catch-up | 3,865 | 0 | 2.9 s | 0 |
| Disks held to 100 operations a second | 3,865 | 0 | 3.1 s | **9** first saves took 1.0 to 1.1 s |
| Control: replicas under `eatmydata` | 3,863 | **3,863** | 2.2 s | 0 |

From the third run on, the store also held 2 million positions from `store_load`. After the third, we
killed another replica, so that every read needed the one that had been catching up. All 2 million
were there. An earlier try at that run had no players: our script had wiped etcd while it still ran
elsewhere, and one member would not start. The 2 million survived that cut too.

Twice more the players stayed, and the machines were started after 10 s. Each victim who had not moved
on was playing within 6.5 s and 6.3 s of that start, with no frame skipped or repeated and nobody sent
back. The store had its quorum after 2.5 s, and we put the rest down to the players' back-off. The judge
counted the outage itself: about 3,800 recoveries of over 3 s and 800 failed starts in each run. No slot leaked.

The first of the two also had 905 answers "without a quorum", all in the outage's last 26 ms. We had
taken its end from a replica's log, and that machine's clock proved to be about 55 ms ahead of the players'.
The second run measured the clocks: the first acknowledgement came 11 ms *after* the second replica
served, and there was no such violation.

## The machine that carries the class

Each fault lasted 4 s. Times are the slowest victim's, from the fault to a frame from a healthy node.
Streams are the victims' own, before and at their peak in the next 10 s.

| Fault | Edge: victims | Time | Streams | Stream server: victims | Time | Streams |
|---|---|---|---|---|---|---|
| Cut both ways | 3,290 | 1.37 s | 261 to 259 | 3,103 | 0.67 s | 94 to 98 |
| Cannot send | 3,310 | 1.36 s | 293 to 291 | 3,107 | 0.69 s | 108 to 117 |
| Cannot receive | 3,358 | 1.34 s | 328 to 328 | 3,070 | 0.81 s, and no screen stopped | 45 to 51 |
| Paused | 3,408 | 1.22 s | 388 to 385 | 3,121 | 0.71 s | 122 to 129 |
| Power loss | 3,339 | 1.18 s | 318 to 317 | 3,079 | 0.43 s | 75 to 83 |

No victim or bystander had a violation among 22.6 million frames, no slot leaked, and every position was
read back. The slowest start took 245 ms. Requests were refused for lack of a slot 140 and 192 times.
After three of the stream servers' faults the merged victims were on two streams at the peak, not one.

One of five machines is a fifth of the slots, which is more than a cluster at 85% can spare. So the stream
servers' run put 24 servers of 42 slots on eight machines, the store's included. Each fault took an eighth
of the slots, and the pause took a replica too. We gave up one start of that run before any fault,
because the class had settled on two edges.

**The judge reported one violation in that run:** a server "fed 43 streams". Its own peak was 42. The judge
takes a stream to be on a server from its first frame there to its last, and a stream keeps its id when it
moves. The records show that two of the 43 had left in an earlier fault, were on another server at that
moment, and came back later. We left the judge as it is, since this error can only raise a false alarm.

## A new machine, and jumping clocks

| Run | Result |
|---|---|
| A replica's machine is replaced by one with an empty disk, 28 s later. Then another replica loses power | It caught up with 2 million positions in 4.8 s. The slowest save took 0.22 s. No violation, and nothing lost |
| Half of the clocks jump 30 minutes ahead and half a day back. They swap, all go 30 days back, and all return | No violation or refusal. The slowest start took 173 ms |
| The class's edge jumps a day ahead for 15 s, past the expiry of every token | No violation or refusal. The slowest start took 186 ms |

In both runs with clocks, the class ended on another edge. We did not look for the cause. The new machine's
member of etcd refused to start with an empty folder ("already been bootstrapped"), so the later power loss
also took etcd's quorum. Viewers did not notice.

## Before the machines were there

On one machine, each replica had its own loop-mounted ext4 image. A cut killed every process and copied
the images before unmounting them. That became the audit's `power` scenario. Compilers shared the cores,
at load averages of 27 to 47.

| Commit | Run | Lost | Otherwise |
|---|---|---|---|
| `cb83273` | Three cuts, one in a catch-up | 0 of 10,964 | Two had thousands of start and rate violations before the cut, and refusals of up to 4.9 s |
| `cb83273` | `eatmydata` | All 3,789 | The same violations |
| `9058f67` | `audit.py power` | 0 | No violation. Under `eatmydata` from the first start, the databases did not reopen |
| `51d5cb2` | Players stay | 0 | All playing 6.8 s after the start. We gave the judge a quorum outage that was too long at both ends, and it blamed 451 answers |
| `51d5cb2` | 150 ms for each `fsync`, twice, once in a catch-up | 0 of 7,448 | **First saves starved** |
| `51d5cb2` | `eatmydata` | All 3,846 | No violation before the cut |

The slow disks found the only fault in the product, and not the one that we had slowed them to find. Later
saves took 0.3 s, but a viewing's first save was answered `no_quorum` again and again. Giving a claim's
reads a write's deadline ended that.

| Code | `fsync` | A viewer's slowest acknowledgement: median, most |
|---|---|---|
| 0.1.0 | 150 ms | 0.53 s, 3.4 s |
| `51d5cb2` | 30 ms | 0.37 s, 0.79 s |
| `51d5cb2` | 60 ms | 0.66 s, 0.90 s |
| `51d5cb2` | 150 ms | 4.3 s, 21 s |
| `c5f394e`, fixed | 150 ms | 1.56 s, 1.89 s |

On such a disk a first save still takes longer than the audit's 1 s.

## What these runs do not show

- A drive that tears a block or lies about its cache. These disks drop whole unsynced blocks.
- A machine that stays silent for long. After a power loss it was back at once, and reset old connections.
  The cuts cover 4 s of silence.
- Distant viewers, packet loss, real video, or more than one shard.
