# Four violations in the audit, and a flaky test

## The problem

[The audit at `cc2d2e4`](independent-check.md) had one violation in each of four scenarios, and its records were lost. One end-to-end test failed in 4 to 8% of its runs.
We ran the four again with the same seed, 60613, on a shared machine. Only `burst` failed in the same way, but the records of two others showed the cause beside the limit.
Each cause now has a deterministic test that fails on the old code.

| Failure | Cause | How we knew | Our first guess |
|---|---|---|---|
| `stranded`: told of no quorum after 7 s | The old edge's answer came during a handover, after the new edge had acknowledged later saves. The players believed it | In two runs the last such answers came at 6.9 and 6.8 s. In the first, the last five all followed a later acknowledgement | That the edge emptied too slowly. That was true as well |
| `overload-faults`: 31 streams on 30 slots | The judge's. A stream left a killed server, and came back to it after a later crash. It was counted there all the while | One such stream in each of two records, absent for 12 s. It takes a third crash, with the server full in between, to make 31. The server's own peak never passed 30 | Held frames that outlive their slot |
| `burst`: refused at 94% | Newcomers may fill 47.5 of 50 slots, so each server stopped at 47. One owed stream lowered all 20 to 46 | At `--scale 0.4`, 374 of 400 slots stayed taken for up to 0.7 s while players were refused | Slow sampling |
| `drains`: `no_slot` with room | That rounding, and a draining server's streams all moved at once, each on two slots | It came 0.23 s after the *server's* drain began. Not seen again, but a test on one edge refuses newcomers so | The edge's handovers |
| A blackout between nodes | A new stream had 240 ms of lead until the server's next tick | The table below | |

The first `overload-faults` also had a save of 1.36 s. A rival's refusal had ended each request before the cut edge could be doubted, so the player went on trusting it.
An edge now owes its answer until it speaks.

## The reserve in whole slots

| Option | Verdict |
|---|---|
| Round the level up | Not built. Edges with stale counts could take one slot of the reserve on every server |
| **Put the servers' fractions together, and give whole slots to the first few** | Every edge has the same order, and each server enforces its own limit. The reserve is then exact, with no slack |

`burst` at `--scale 0.4` had such refusals in 25 of its intervals before, and in none after. That second run had 339 slow or refused saves round one second, with no word in the replicas' logs.
We suspect the shared disk. Five more runs had `--scale 0.5` and eight cores of a busy machine. The first kept every check, with the generator 40 ms late at worst.
In the other four it was 189 to 398 ms late, and they had 36 to 4,887 violations, nearly all of rate and start. One of those used the first run's program. In two, most of the refused
never got in. At full size it was starved, and broke the promises 66,000 times. None of the six showed a refusal below 94%.

A draining server now moves an eighth of its streams at a time. It was empty in 1.6 s, and 1.7 s before.

## Emptying a stranded edge

Handovers may take half of the free slots, so at 85% an edge needs three or four rounds.

| Change | Empty after, simulated | The last `no_quorum` in `just-stranded`, of 7 s allowed |
|---|---|---|
| An offer stops counting when its stream is gone, not after 2 s | 7.0 s | 6.97 s |
| And the old slot is freed once the last frame is held. **Dropped** | 6.0 s | 5.3 s |
| **Or a lone viewer's first notice is 1 s, not 1.5** | 5.7 s at most | 5.4 s |

The dropped change made our wrong guess come true: in `restless`, clients saw 30.25 and 30.75 slots' worth of streams from servers of 30.

## The blackout

Thirty viewers each seek every 2 s, and links between nodes lose everything for 250 ms every 3 s. These are the longest gaps at a socket in eight runs of 20 s, with real TCP.
A batch accounts for 200 ms, and about 465 ms break the rate.

| | Longest gap in a run, ms | Runs over 465 ms |
|---|---|---|
| Before | 403 to 541 | 4 |
| The whole lead follows the first frames at once, and late orders keep their time | 408 to 446 | 0 |
| And nodes resend after 60 ms, which needs Linux 6.15 | 249 to 276 | 0 |

Only four new streams in a tick get their lead so, as a burst must stay [spread out](measuring-room.md). The late orders were found by reading: one that a blackout held up
set its server back by the delay, for up to 10 s. The test's own command then passed 60 times in 60.

## Three more seeds

Any change to the players' timing draws the 6,400 seeds anew, and about one in 2,000 has then shown an older fault. **So other seeds probably still fail.**

| Seed | What happened | Now |
|---|---|---|
| 5886 | An edge fell silent between `admitted` and the first frame. The rival that had been asked was closed at the admission, and a new handshake took the start to 615 ms | Where no later rival could answer in time, an admission waits for its first frame. A shorter wait before the doubt would have passed by 2 ms, for this round trip alone. A large first frame is not waited for, as rivals would send theirs too |
| 1062 | A cut held up an offer by 520 ms, and the player put the new edge's schedule back by as much | It takes off a delay that has ended by the time that the new connection opens. Ignoring late offers would keep viewers on an edge whose link is full |
| 5181 | A paused viewer with no connection made a seek. Two full edges refused their request for frames, and the save waited for three handshakes | The save goes first, which even a full edge takes |

The last two have no scenario of their own, so only these seeds test them, and only in the C++ player.
