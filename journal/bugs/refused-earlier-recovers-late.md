# A viewer who had to wait for room takes up to 5 s to recover

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger.** A class is refused for 25 s, and admitted when room comes. Their edge freezes just after their first pictures. The other edges and the store are well.

**Expected.** They go on within 3 s.

**Got.** 29 of 36 stood still for 3.0 to 4.9 s. The web player notices the failure in time, and then dials nobody for up to 4 s. The successor admits at once.

**Runs.** 4 of 4. In the control nobody was refused first, and all recover in about 1 s.

**Cause** (by reading). `Viewing.onLost` uses the same `Backoff` as refusals. Only frames that come 500 ms after an admission reset it. So the refusals count as failed recoveries.

**How ordinary.** One failure within about half a second of admission, after several refusals. Waiting crowds are admitted together.

**Fix.** An admission makes all the tries that led to it count as one failure. An edge that admits and drops its viewers again and again still slows them. The C++ player had the same fault after refused recoveries.

**Tests.** "refusals before an admission do not delay a recovery just after it" and the next, in `tests/scenarios/failures.txt`.
