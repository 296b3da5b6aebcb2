# A viewer who had to wait for room takes up to 5 s to recover

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A class is refused for 25 s, and admitted when room comes. Their edge freezes just after their first pictures. The other edges and the store are well.

**Expected.** They go on within 3 s.

**Got.** 29 of 36 stood still for 3.0 to 4.9 s. The web player notices the failure in time, and then dials nobody for up to 4 s. The successor admits at once.

**Runs.** 4 of 4. In the control nobody was refused first, and all recover in about 1 s.

**Cause** (by reading). `Viewing.onLost` uses the same `Backoff` as refusals. Only frames that come 500 ms after an admission reset it. So the refusals count as failed recoveries.

**How ordinary.** One failure within about half a second of admission, after several refusals. Waiting crowds are admitted together.

**Test.** `tests/open_bugs/cluster/refused-earlier-recovers-late`, which is expected to fail.
