# Edges hang up on sound stream servers that the director cannot hear, so a crash strands viewers for good

**State:** fixed
**Cost:** an edge dials a server that is gone about once a second, for a day

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** The elected director is cut from two of three stream servers. Edges reach all three throughout. Five seconds later the third is killed.

**Expected.** Its viewer goes on from another server within 3 s, as they would with no director at all.

**Got.** The screen stands still for all of the 15 s watched. Every edge refuses with `no_stream_server`, beside two idle servers that it can reach.

**Runs.** 3 of 3. Without the cut, no stall (2 of 2).

**Cause** (by reading). The two leave the map after 1.8 s. `ServerLinks::tend` closes a link to an unlisted server as soon as it carries no stream ("it left the map"), although it answers, and `make_round` forgets it. When the third goes, `Member::choose_stream_servers` keeps the last list that was not empty, which names only the dead one. `cut-director-shrinks-capacity` has the same cause.

**How ordinary.** A partial cut of the control plane, and one crash.

**Fix.** The map says which servers the director hears, and the edge's own link says which it can use. So a server that leaves the map is used as before while it answers,
and is dialled for a day after it was last known. One that only leaves the edge's subset is still emptied and hung up on.

**Test.** `PartialMap.VictimsGoOnFromServersThatTheDirectorCannotHear`.

**Left.** An edge that starts during the cut knows only the servers of its map.
