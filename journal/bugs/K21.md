# Recovery takes just over 3 s when faults coincide

**State:** not reproduced
**Cost:** none

Known from the audits before 3915fcf, whose seeds belong to earlier commits. We searched for it with scenarios, at a round trip of about 90 ms:

| Faults | Runs | Longest recovery |
|---|---|---|
| An edge or a stream server is frozen or cut either way, and the store loses its quorum before or during the recovery | 120 | 2.2 s |
| The same for an edge, and a second edge freezes within 0.7 s | 72 | 2.3 s |
| The second edge freezes just after it has admitted the victims | 24 | 3.4 s from the first failure, and 2.4 s from its own, from which the promise counts |
| A stream server is cut inwards at 85% of the slots, with no distance | 60 | 1.8 s |

So nothing was changed. The case of 3,000 victims with TLS on one core was not run.

**Test.** `Coincidences.AVictimOfTwoEdgesAndTheQuorumGoesOnInTime` keeps the worst of these.
