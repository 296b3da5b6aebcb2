# Judging places by what clients see

The races had excused a wrong order whenever a replica lagged, and read a record's marks and notes to know what to expect. So they passed while [one frozen replica deleted places](edges-decide.md).

## The judge

`tests/support/places` now judges both races and storms. It knows the saves that were sent, their answers, and the offers in every answer of the store. No fault excuses anything.

| It requires | But for |
|---|---|
| A place that was acknowledged or offered stays, unless it was continued from, or four others were there with it and the rule names it | A write that crossed others may choose among the places that its edge had read |
| A replaced place stays away, and a real one that was pushed out displaces no other | |
| The first place played last, and the others follow by date | Ties, below. A save may be dated by its arrival if it has no stamp, or waited under 3 s |
| A glance is one if and only if it played under 30 s, with its sources | A source that moved on, or a row that the cap may have taken |
| Under wrong clocks or made-up numbers, a save that was sent after another was answered is the later | The first place is then judged only by a lone device's last press |

A tie needs two writes that crossed in the store. Then the plays must be too close for their dates to tell, or within a second if a third crossed too, or the winner is a press that overtook one save of an earlier press. About one race in 1,000 has one.

## Before

On 0.7.0's rule, with an earlier and somewhat stricter form of the judge. Some of these failures were the judge's own, and were not counted apart.

| Runs | Failed |
|---|---|
| Races with replicas in step | 14 of 400 |
| With outages; while the shard grows | 37; 29 |
| With one replica that hangs, freezes or is down | 81, of which 22 lost a place |
| With erasures and restores; with clock steps too | 55; 23 |
| Storms; crowded with hung disks; with clock steps | 41 of 150; 96 of 100; 54 of 100 |

## What it found in the new rule, before that landed

| By | Flaw | Cure |
|---|---|---|
| Reading | A cap could take a save that was acknowledged between its read and its write | A save that many rows follow is written again |
| The model | A new pause at the old frame kept the old date. Restored rows' dates put live ones in the future | Each is dated by its own play |
| Races | A slow save was dated after places that came since, and pushed one out | Only dates in the future are stepped over |
| Races | A repeated pause that would lead brought its replaced place back | Only new play renews a place |
| Races | A later sitting that continued from a place which had moved stayed a glance | A row names its source. Comparing dates was tried, and failed both ways |
| Races | After an erasure, rows were dated in the future. After a step of the clocks, saves seemed held up | Neither date is used |
| Races | Of two claims that crossed, the one that arrived last won | The later press wins |
| Storms | A note that a row was pushed out undid the correction of its date | Of two copies of a save, the later date wins |
| Races | A slow save that a later sitting overtook was acknowledged without its play | Missing play is always written |
| The model | A save that was held up since before the cap brought an older frame back | It is stored as left |

## The model

`places.pml` replaces both earlier models. Since replicas only merge, lag is a write that comes late or again. It has none of the three excuses for a place to return, and catches 14 planted bugs.

| Bounds | States |
|---|---|
| 3 saves in any order, with pauses and seeks | 61,203 |
| The same with glances, the cap, an erasure and a restore, but no seeks | 3.6 million |
| 4 saves, two on their way at once: pauses; glances and the cap | 1.1 million; 3.7 million |
| 4 viewings in 3 browsers, two at once; 5, one at a time | 207,374; 9,324 |

With the cap, four saves and **three** on their way at once, it does not hold. A cap of two rows can take a mark while a copy that crossed it stays, and can take a save that was offered but not yet acknowledged. By reading, the first needs some 60 viewings within one write at the real cap.
So those bounds are checked for nothing else, and no planted bug shows that the cure in the first row above is needed. `Rows.ASaveThatACapMayBeRemoving…` does.

Beyond the real cap, two limits remain. A viewing's first save, if it is a pause whose answer was lost, cannot be told from one that was never stored, and is offered if there is room. And a victim's save in a viewing's first 30 s does not restore what its row had inherited.

## New seeds

100,900 races from seed 100,000 on, of all eight kinds, just before the cure for an overtaken save's play. 12 failed.

| Seeds | What | State |
|---|---|---|
| 102406, 104900, 107299, 110871 | Acknowledged play was missing | Mended, and each passes |
| 100060, 107321, 114194 | An edge's reading of the store's clock was 30 to 80 ms behind, so a press or pause that much earlier went first | Open. By reading, replicas' answers had been held up |
| 110902, 111614, 111891 | A claim whose writes crossed the first place's saves ended first, though it played up to 262 ms earlier | Open. Both places are offered |
| 100740 | A restore crossed a save, and its place was offered instead of a live one | Open |
| 105952 | Two places behind the first were in the wrong order, under wrong clocks | Not traced |

An independent tester's (a model's) checker ran 381 devices on real processes for 70 s: calmly, with lagging replicas, with lost disks and with no quorum. It flagged no lost, revived or misordered place, once it allowed a course's card to skip a glance.
With no quorum it twice flagged a stop that was not acknowledged in 5 s, which was not traced.

Those seeds belong to the judge's own build. On the merged code, the eight open ones take another course and pass, so no test shows those bugs yet.

## A second reading of the judge

By a reader (a model) who wrote none of it, against promise 4. It was read, and not run with further planted bugs.

It is stricter than the judge that it replaces: no lag, outage or restore excuses a lost, revived or misordered place, and it judges every answer of the store. These allowances are wider than the promise.

| Allowance | What could pass |
|---|---|
| A place may go once a save that continues from it has been *sent* | Its loss, if that save was never stored |
| Behind the first, a place may be dated up to 3 s late if its save waited that long | A wrong order of two that are so close |
| After any erasure or restore, no refusal of a save is blamed, and an overtaken save need not keep its play | A needless refusal. The race's last check still wants one device saved |
| `TwoDevicesThatStartTogether…` allows three writes a save, and keeps the earlier press behind | **Weaker** in cost, as a takeover now writes twice by design. Both must still be stored in the same time |
