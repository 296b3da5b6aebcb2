# Tests that changed with renewals, turns and the store's clock

| Old | New | Why |
|---|---|---|
| The races excused any run in which an edge with a wrong clock dated a save before it had heard the replicas | None is excused | Stricter |
| The races and `rows.pml` let a replaced place come back whenever a replica could lag | The races never do. `rows.pml` does with glances, after a seek back to the mark's frame, or if two viewings continue from different frames of one | Stricter |
| The races judged which place was pushed out in the first answer after its save's acknowledgement | It may also be out because the rule put it out, at that frame, in an earlier answer, if four real places are offered | The new rule: it stays out when the others change browsers |
| `rows.pml` under lag judged the order with three saves, and was not run with four | `--deep` runs four, without the order | With four the order fails as it did before, which is [a known limit](bugs/one-write-can-misorder-places.md) |
| Behind a glance, the races spared only the latest real place from being pushed out | They also spare the one with the highest rank | The judge was wrong: `Rows.AGlanceChangesNoChoiceAmongTooManyPlaces` requires that. One race in 15,000 showed it |

## Second reading

By an independent reader (a model), against promise 4.

| Change | Verdict |
|---|---|
| The first two | Stricter, as they say. One race in 10,000 new ones now shows [a bug](bugs/fast-clock-renews-a-pause.md) that they used to excuse |
| A place that stays out | It was too kind: one that had been offered again kept its excuse. That has since been mended, and the excuse ends with the offer. Sound now |
| Four saves under lag | Sound. It is a further run, and three saves are still judged for order |
| The highest rank behind a glance | Sound. Two real places are spared, as without a glance. With no glance the highest rank is the first, so nothing more is spared |
