# Setting `former_issuer` late hid places from `export` and `erase`

**State:** fixed
**Cost:** with `former_issuer` set, `erase` needs the shards of both ids

Found by an independent tester (a model). The platform moved, students saved under its new issuer, and the operator then set `former_issuer`. Both commands exited 0 and missed
what had been saved in between, which stayed in backups.

**Cause.** The commands knew one stored id for a student: the one that edges use now.

**Fix.** The config says that the two issuers' students are the same people, so the commands cover both ids.

**Test.** `StoreCommands.AnotherIssuersStudentsInheritNoPlaceAndTheFirstOnesKeepTheirs` has the case.
