# Edges decide, and replicas only merge

## The problem

In 0.7.0 a save was [one write, which each replica judged alone](rows.md). A replica that had missed other saves then presumed play, gave ranks, made marks and capped rows by what it saw, and merging spread its guess for good.
One replica of five that froze for 1.8 s could delete an acknowledged place from all five. [Renewals and turns](renewals-and-turns.md) had mended some of those guesses, and independent testers (models) found eleven more ways in one round.

## The choice

[docs/positions.md](../docs/positions.md#how-the-store-keeps-them) has the rules. `accepted` is now run by the edge, on a quorum's answer, and replicas get its result.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which saves read first? | All but those that only move a row which the edge has just been shown. The answer to a write is checked like a read | Every save: twice the operations for nothing. None: the fault of 0.7.0 |
| How is a place replaced? | Its own row notes the sequence that was continued from, beside the one since which it has stood there | Separate marks need their own order, bound and expiry. A counter of stays revives the place if an older copy turns up |
| What keeps a dead row dead? | The row itself, and beyond 64 rows a floor that never expires | 16 marks failed. Marks that expire by age fail for a disk that is older than that, and have no bound on their size |
| May the floor take a save that crosses it? | No. It passes only rows that are older than most, and a save whose answer shows it to be that old is written again | A second field and a second write for the cap do the same |
| How do copies of a row merge? | A copy stays unless another has all its numbers and lasts as long | Joining them at once is not associative: an erasure or the floor removes one copy before it is joined, but not afterwards |
| What stays pushed out? | A flag that the edge sets, and that only says who gives way first | Hiding it for good leaves three places after a delayed write. No flag lets it return instead of another |
| A claim whose write fails, and turns up later | It announces its rank first, and a first place that sees that raises its own | Raising the rank with each save lags by one save, as a write cannot know that it is still first. That is kept too, as it is free |
| Whose play is it? | Each recording has its own, and each run has a generation | An order of editions would need the library's help, and still lose play if a library is restored |
| Too many runs | Beyond 1,024 the edge closes the smallest gaps | Dropping the shortest drops each new run before it can grow |

## What we got wrong

The model and the races found these in the first draft.

- Deciding again on a slow answer dated a save after places that had come since, and pushed one of them out.
- A row was dated after its erasure, which is a second ahead, or a day after another store's. Late pauses then never led.
- A save's age was taken from the store's clock, so after a step forward every save seemed held up, and read first. It is now measured from when the stamp was given.
- A restored row's date, from a store with fast clocks, put live rows in the future.
- After a failure every save read first, and at once. Starved replicas got more messages, and did not recover. A read is now as urgent as its save, and a save that moves on needs none.
- A repeated pause renewed its row, which brought it back.

## What it costs

| | 0.7.0 | Now |
|---|---|---|
| A routine save, a pause, a victim's save | 1 write | 1 write |
| The first save after a press or on a connection, and any over HTTP | 1 write | 1 read, 1 write |
| Overtaking a device that may be playing | 1 write | 1 read, 2 writes |
| The save that makes a lecture watched | 1 write | 2 writes |
| A record with one row and one run | 82 bytes | About 92 |
| Each further viewing | 60 bytes, or 44 as a mark, up to 8 rows and 16 marks | About 75, up to 64 rows |

A viewer with the `study` habit saves about 770 times an hour, and presses Play 28 times, so the store gets about 4% more operations, all of them reads.
A first save waits for one more round trip to the store. One that nobody awaits is gathered twice, and takes up to about 500 ms. The upgrade changes the format, so saving pauses during it.
