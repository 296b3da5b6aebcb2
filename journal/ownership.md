# Giving a position to the device that is playing

This is the design up to 0.4.0. [Kept places](kept-places.md) replaced it.

[The earlier rule](late-claims.md) ordered viewings by their admission. To know that order with no clock
it needed a tick, three proofs and a hold of 105 ms, and it still lost saves. With 10,000 seeds its own
model failed twice with no fault, because merging two records of one viewing was not associative. Two
tabs that named the same previous viewing got one id, and a save of frame 40,000 was answered `saved`
with the other tab's 900.

The trouble was the question. Nobody can know later which of two admissions came first, and no student
cares. They expect the device that they are watching to keep their place.
[The new rule](../docs/positions.md#which-device-owns-a-position) asks only that, and came in `3fa6987`.

## The options

| Design | Verdict |
|---|---|
| Mend the old rule with a flag for confirmed claims and a wider id | It needs a new stored format too, and keeps the tick, the proofs and the hold. Not built |
| The edge takes a ticket at each start, and saves under it | A start that is delayed takes a high ticket for a device that has stopped. Built, and kept through 0.3.0 for players that sent no `epoch`. Judged by the strict rule, it fails 2,426 of 20,000 seeds |
| The edge hands the ticket to the player, which always uses it | The ticket can arrive after a pause. It fails 884 of 20,000 seeds |
| **The player uses the ticket only if it is still playing when it arrives** | None of 1,000,002 seeds fails at `c434de0`. It costs one more round trip to the player, on the first save over another viewing's |

The seeds are simulated, with `build/ownership_test`. The second row was that test with `keep_tickets_`
false and the judge told otherwise. The third drops the condition in `Saver::on_ticket`.

The round trip had a use that we had not planned: the offer carries the other device's position, so
the web player can ask the student before anything is overwritten.

A ticket is kept in the record beside the save, and each is merged by its own maximum. That makes a
value 48 bytes in place of 29, but the answer to a write shows the ticket, so a save is still one write.

## What it gained

Three runs each, in turn, on an otherwise idle machine with 32 cores: `convoy bench --until 40` on
`steady-study --scale 0.5 --seed 71`, which makes 76,500 saves. No promise was broken in any run.

| | 0.2.0 | `fbecd23` |
|---|---|---|
| Save p50 | 12.1–12.2 ms | 12.7 ms |
| Save p99 | 139 ms | 25.3–25.6 ms |
| Save p99.9 | 144–145 ms | 27.9–28.0 ms |
| Slowest save | 152–154 ms | 30.8–31.4 ms |
| First frame p50 | 5.5–5.6 ms | 6.6–6.7 ms |

Both medians are a little worse. Much else changed between the two commits, and we did not look for the
cause.

## The fault that the model checker missed

`spin` found nothing in 34.6 million states, with three saves and one fault. We expected the million
seeds of the production code to be a formality. Three of them failed (175,942, 405,794 and 646,321 at
`86f84f8`), all in one way:

1. A viewing has changed edge, so two edges write for it. The old edge's save reaches replica B.
2. B and C grant a rival's ticket.
3. The viewing's later save reaches A alone, from the new edge.
4. The old edge's save reaches A. Its two answers add up to the later save and no higher ticket.

The edge then acknowledged the later save, as the newest that it knew of. But "neither replica holds a
higher ticket" says something only about a save that both held when they answered. The store's client
does write the sum back, and it ignores what that second round shows. The rival's ticket had never met
the later save, and displaced it.

| Fix | Verdict |
|---|---|
| Repeat the write-back until two answers are equal | A busy key could keep it going, and every read would pay |
| **Acknowledge only the save that this edge wrote** | No further round. The later save has an edge of its own to answer for it |

The model had the same fault, and its bounds hid it: the story needs four saves. With four, `spin` finds
it after 55.6 million states, and it is now a planted bug of `tests/model/run --deep`. With the
fix, that search (by hashed states, which may skip a few) had found nothing in over 770 million states when we
stopped it after 35 minutes, unfinished. A bounded check says nothing past its bounds, and a thousand seeds
would have met this fault once in three hundred runs.

Two more things were wrong with the model when we first ran all of it. The check that a lone device is
acknowledged had no bound on the saves before the calm, and overflowed. And one planted bug, using a
ticket that is not the highest, was not found in 32 million states. By our reading it is harmless: what
matters is that a quorum has the ticket and has shown its saves. The bug is now a ticket that is not written.

## What spin covers

The figures here are from before [saves became proposals](bugs/K1.md), which about trebled the states.
The two deep checks of safety are still complete. They found nothing in 115 and 144 million states, with 18 and 22 GB.

`tests/model/run` gives a model of two devices, two edges and three replicas to the model checker
`spin`, which tries every order of their steps. Any step can be delayed and a write can miss a
replica. A *fault* is a restart of an edge, a request that times out and arrives later, or a lost
disk. The script also plants bugs in the model, and fails unless each is found, some only
with `--deep`. These searches are complete, and find no counterexample:

| Checks | Presses of play | Saves | Faults | States | Run by |
|---|---|---|---|---|---|
| What may displace a save | 2 | 2 | 1 | 1.0 million | CI |
| | 2 | 3 | 0 | 3.0 million | CI |
| | 2 | 3 | 1 | 35.7 million | `--deep` |
| | 3 | 2 | 2 | 47.1 million | `--deep` |
| That a lone device is then acknowledged | 2 | 1 | 1 | 2.9 million | CI |
| | 2 | 2 | 0 | 11.3 million | `--deep` |

## Would the seeds notice?

Each row changes one line of the production code (simulated, 20,000 seeds).

| Change | Seeds that fail |
|---|---|
| Acknowledge although a replica holds a higher ticket | 3,106 |
| Renew a ticket over a rival's save | 8,411 |
| Under a new ticket, forget the viewing's later save | 4,544 |

## Requiring the ticket

0.3.0 still let a player leave `epoch` out, and the edge then guessed whether it played. That kept the race in the table's second row,
and such a player also took the position back on any new connection that named no ticket.

| Option | Verdict |
|---|---|
| Read a missing `epoch` as 0 | No race, but a simple player would be superseded by its own last sitting, and silently never save again |
| **Refuse the save as malformed** | The player's author learns of it at once |

That removed the guess, the parity that told a claim from a renewal, and the `epoch` in `play`. The model for `spin` never had them.

The protocol also said that nothing is saved before a `ticket`. But the edge writes first and learns of a rival from the answer,
so a "continue" can return such a save until the rival's lands. Reading first would double every save's cost and still race.
The sentence now says that the save is not acknowledged, and a test shows the case.

## Upgrading from 0.2.0

The old release's values are shorter and merge by another rule, so an old edge and a new replica must
not vote on each other's writes. Replicas could have answered both kinds of request. That would be code
for old programs alone, and an old edge would still ignore tickets. So old edges stop saving when the
second replica of a shard is upgraded.

`tests/audit/upgrade.py` measured that with three edges, 300 of the old release's players and eight bare
ones, on two cores. In three runs no position was lost, and no promise of order, rate or start was broken.
The bare players, which try each edge in turn, went unsaved for 4.6, 6.9 and 4.6 s. The load's checker
counted 595, 485 and 423 breaks of the resume promise, which wants a save acknowledged within 5 s. In a
large cluster the gap lasts until enough edges are upgraded. The new director shortens it: it sees that
the new edges reach the store and the old ones do not, and [drains the old ones](stranded-edges.md).

## Restoring

A restore used to merge the backup's versions with the live ones. A new cluster counts its epochs from
the start, so the backup won: frame 1,000 replaced an acknowledged 50,000.

| Option | Verdict |
|---|---|
| Restore only into an empty store | Students must then wait for the restore, after an outage that is long already |
| Write a position only where there is none | A replica that lacks the live record accepts, and repair spreads that |
| Let a new store begin above the backup's epochs | The backup may not be at hand when the store is founded |
| **Mark a record as restored, and rank that mark before the version** | It is still a plain maximum, so a restore can be repeated or interrupted |

These were compared on paper. The price is that a store which has gone back in time keeps its own older
position, unless the backup's is a later save of the same viewing. Two more cases lie outside the store's
guarantee, as both need every disk of a shard to be lost. Backups of two different stores rank by epochs
that have nothing to do with each other. And a tab that stays open through the disaster still holds a
ticket of the lost store, which can outrank the new store's.
