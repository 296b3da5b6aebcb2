# A cut between the director and stream servers has newcomers refused beside idle servers

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** The elected director is cut from three of four stream servers of 20 slots. Edges reach all four throughout. Forty students then start different lectures.

**Expected.** All play, as newcomers may have 60 slots.

**Got.** 18 play. The rest get `no_slot`, while three sound servers stand empty.

**Runs.** 3 of 3. Without the cut, all 40 play (2 of 2).

**Cause** (by reading). That of `edge-drops-servers-that-director-cannot-hear`: `ServerLinks::tend` hangs up on a server that answers, because it has left the map.

**How ordinary.** One partial cut of the control plane.

**Fix.** That of [the servers that a director cannot hear](edge-drops-servers-that-director-cannot-hear.md). Their slots count for the reserve too.

**Test.** `PartialMap.NewcomersGetTheSlotsOfServersThatTheDirectorCannotHear`.
