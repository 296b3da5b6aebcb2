# A zone that students reach, and the other zones do not

## The problem

Such a zone's edges play on and save nothing. An edge used to learn of its own cut from the director, which it either cannot reach here, or which
sees only the same side. So to every node in the zone, the cut looks exactly like the death of the other two zones, in which it must go on serving.
Only students can see both sides.

The old way had a second fault. In a shard's outage every edge asked the director ten times a second: 4,500 questions a second at 450 edges.

## Options

They were compared on paper, and the last was built.

| Option | Verdict |
|---|---|
| An edge with a minority of replicas refuses viewers | With two zones dead, or three replicas, nobody could play |
| A player that is told `no_quorum` saves over its standby | Every player would do so in an outage. Other people's players, and those with no standby, would stay unsaved |
| Infer the cut from the silence of other zones' stream servers | It says nothing in the zone that has them all |
| Detach every viewer | All would stall, and go back if the other zones are in fact dead |
| **Edges ask each other. One that hears nothing from half of the zones offers its viewers their edges** | A handover connects first, so a wrong guess costs a dial. It needs no new message for players |

## The design

- **Witnesses replace the director's relaying.** An edge that misses a roll call asks four edges of its zone and two of each other. In an outage each edge
  answers about as many as it asks, whatever the cluster's size. Ages count from the question, so no clock is shared.
- **Half of the zones must be silent.** With one dead zone and a third dead replica, hope in the dead one would cost its victims their three seconds.
- **Whoever comes back is served.** A severed edge declines each connection once. A player that asks again on it has tried the others.
- **A director gives nobody up while most of the edges that it hears are severed.** Otherwise pages from that side would get routes that name no edge that can save.
- **Patient viewers are sent to ask again**, where a drain would give each a stream.
- **A handover uses the standby.** Players used to close it, and then dial the same edge.

The director still drains a single stranded edge. Relays save for that one meanwhile, so the question is one of room, which only the director knows.

## Simulated

`zones_test.cpp`: about 280 viewers with standbys, seven edges, seven stream servers and two shards of five, in three zones that are 10, 25 and 40 ms apart.
One seed. Code takes no time there, and a handshake costs an edge 0.5 ms. Times are the slowest student's, from the fault. No run broke a promise.

| The largest zone, with the director | Next frame, s | Longest freeze, s | Saved again, s | Victims on other zones' edges |
|---|---|---|---|---|
| Killed | 0.33 | 0.34 | Under 1 | 0 |
| Frozen or isolated | 1.32 | 1.03 | 3.3 | 0 |
| Severed, both ways or one, with the director on either side | No victim | None | 2.7 | 0 |
| Severed, and one of its stream servers dies in the same moment | 1.65 | 1.18 | 2.5 | |

Before edges preferred their own zone's stream servers, nearly the same runs showed what this change gains by itself. A cut had 101 to 160 victims, who went on within
1.8 s, and all were saved within 2.5 s. A lost zone had 35 to 84 victims on other zones' edges.

## What failed

- **A cut that ends just as the first saves fail.** Two of 1,500 seeded runs in zones sent a viewer back: a witness had been heard again, but its answer was too old to show a quorum.
  An edge now remembers the silence for as long as it can have cost a save.
- **The questions had carried the director's orders.** It only answers, so without them a stranded edge heard of its drain up to 0.5 s later, and two tests failed. It now tells the edge at once.

## With thousands of viewers

The simulation hid a burst, as code takes no time there. With 7,400 real players, 2,400 were offered an edge in one instant. About 550 stayed, and 330 of them failed a second time.
That fits a timing fault, which we inferred and did not trace: an answer 70 ms late misses the old edge's schedule, and the round trip that it leaves makes the next request too early.

| Change | Viewers, cores | Offers completed | All saved again, s |
|---|---|---|---|
| None | 7,400, 6 | 3,253 of 4,730, with a later freeze's | 7.5 |
| Players ask again on the same connection, and offers are spread over 2 s | 14,700, 8 | 6,181 of 6,208 | 5.1 |
| Also: 4 s, turns for viewers with no stream, and a first offer that names the standby's edge | 14,700, 8 | 6,158 of 6,178 | 7.8 |

Each is one run, and no change was measured alone. The last step answers [a run with 46,000](zones-on-one-machine.md#on-20-cores), where the handovers took eight more cores for four seconds.
At 14,700 it shows only its cost. In the next large run 97% of all offers were completed, against 74%, but other changes to moves had landed too.
**That isolation still broke the rate, and seven saves waited over 5 s where one had.** So the longer spread has not shown that it pays. Asking at most five times is a guess: one late answer spoils two requests.

## Limits

- A link that has not been used yet cannot sign in at a severed edge. The page keeps asking the edge that served it.
- If a cut resets connections, a director that keeps most of the nodes may give the other zones up before its edges can tell it. This is by reasoning: the simulated cuts are silent.
- With two zones dead, routes go on naming them, and a start is refused once.
