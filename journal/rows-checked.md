# Checking the rule for rows

The old model left out notes and stamps, and testers found three new ways to lose a place. So [the new rule](../docs/positions.md#which-device-owns-a-position) was modelled whole, and raced in the production code.

## What spin covers

One model of five replicas and the whole rule would not finish. `quorum.pml` shows that no answer lacks what an earlier one showed. `rows.pml` takes that for granted, and keeps two records: the quorum's, and one replica that lags.
Each save reaches either at any time, repeatedly or never.

| Model | Bounds | States |
|---|---|---|
| Quorums | 2 saves, a read, a crashed edge, 2 lost disks | 507,247 |
| Rows, in step | 3 viewings, 4 saves, pauses and retries | 219,246 |
| | The same with glances, one place and a cap of two | 704,146 |
| | 3 saves, an erasure and another store's backup | 30,144 |
| Rows, with lag | 3 saves: pauses; glances and the cap; an erasure and the cap | 193,034; 141,567; 99,062 |

These are the first figures. [Renewals and turns](renewals-and-turns.md) came later, with `room.pml`. All held, and all 15 planted bugs are caught. Clocks are right, browsers all differ, and a save comes to its edge once. The races cover those.

With lag, glances, the cap and **four** saves it does not hold, after 7 million states. The quorum's cap takes a row, and the lagging replica brings back that viewing's earlier save, which it has dated later.
An old place is then offered, as a glance. The search stops there, so those bounds are not checked for anything else.

## 100,000 races

```sh
CONVOY_MODEL_FIRST_SEED=1000 CONVOY_MODEL_SEEDS=20000 build/ownership_test
```

No race lost a place, and each of the seven planted bugs is caught within 339 races.

| 20,000 races with | Acknowledged saves | Races that met the cap | Misordered under lag | Failed |
|---|---|---|---|---|
| Replicas in step | 447,540 | 6,416 | | 1 |
| Outages of the store | 468,574 | 6,472 | 0 | 0 |
| Growth from three replicas to five | 462,419 | 6,474 | 1 | 0 |
| 17,892 erasures and 29,444 restores | 408,690 | 4,652 | 0 | 0 |
| Those, and clock steps | 410,522 | 4,685 | Not counted | 0 |

The failure is seed 17911, and is still there. A pause and another device's press came in the same moment, and the pause's edge dated it 5 ms after the press, so it went first. Both places are offered.

## What was found before release

| By | Flaw | Cure |
|---|---|---|
| Reading, then a planted bug | A lagging replica's mark outlived an erasure, and let its viewing save on | A mark has its row's generation |
| Reading | A lagging replica took a save for a repeat, or a real place for a glance, and its mark dropped the row everywhere | A mark covers only a row that is no more than it saw |
| Races | A late save of a device's earlier sitting was acknowledged, and its play left out | It adds its runs |
| Races | A capped glance that went on was counted twice | A mark keeps inherited play apart |
| Races | A replica stopped itself when an answer with a second erasure was written back to it | It keeps that record |
| Races | A restore undid an erasure, if the lost store had an earlier one that was dated in the future | The ledger's order decides |

## Limits

Each replica decides for itself whether a save leads, and the highest rank wins. So one that has missed the leader's later saves can grant a late claim the lead. The old rule could not, at the price of up to four writes.
Letting an up-to-date replica veto it was considered: then a crossing save could take the lead from a device that had been told that it had it.

An edge that has just started has only its own clock. If that is an hour fast, the stamps that it gives beat later saves, and can pass an erasure. A first run of the races judged these as if clocks were right:
about one in 1,000 failed. Most of those that were traced had this cause, and the others a press within a second of repeated erasures, which is refused. Such races, about 30%, were then judged for loss alone. [That is mended](bugs/one-write-can-misorder-places.md), and they are judged in full.

Replicas may cap different rows. With room for one spare row, spin shows each dropping what the other offers. The real cap has three to spare.
