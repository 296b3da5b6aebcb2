# Edges hang up on sound stream servers that the director cannot hear, so a crash strands viewers for good

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** The elected director is cut from two of three stream servers. Edges reach all three throughout. Five seconds later the third is killed.

**Expected.** Its viewer goes on from another server within 3 s, as they would with no director at all.

**Got.** The screen stands still for all of the 15 s watched. Every edge refuses with `no_stream_server`, beside two idle servers that it can reach.

**Runs.** 3 of 3. Without the cut, no stall (2 of 2).

**Cause** (by reading). The two leave the map after 1.8 s. `ServerLinks::tend` closes a link to an unlisted server as soon as it carries no stream ("it left the map"), although it answers, and `make_round` forgets it. When the third goes, `Member::choose_stream_servers` keeps the last list that was not empty, which names only the dead one. `cut-director-shrinks-capacity` has the same cause.

**How ordinary.** A partial cut of the control plane, and one crash.

**Test.** `tests/open_bugs/cluster/edge-drops-servers-that-director-cannot-hear`, which is expected to fail.
