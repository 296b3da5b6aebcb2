# An edge with no director and no kept map refuses everyone

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** The director is dead. An edge starts with an empty data folder.

**Expected.** It plays, as its config names a sound stream server.

**Got.** `edge_full`, still after 25 s.

**Runs.** 3 of 3. The control passes: it keeps its folder.

**Cause.** Only the director gives out maps (docs/routing.md).

**How ordinary.** A new edge during an outage of all directors.

**Test.** `tests/open_bugs/cluster/K45-edge-without-director-refuses-all`, which is expected to fail.
