# `erase --issuer` with the platform's present address erased nothing

**State:** fixed
**Cost:** none

Found twice by independent testers (models), also as `erase-names-present-issuer`. With `former_issuer` set, `export` was empty and `erase` exited 0.

**Cause.** The flag's value was hashed as typed.

**Fix.** The present issuer's name stands for its former one. A mistyped issuer was as silent, so both commands now fail if they find nothing under an issuer that
neither the config nor the store knows. `erase` also reads again after its write, and repeats until nothing is left, since tickets from a clock can pass any margin.

**Tests.** `StoreCommands.AnotherIssuersStudentsInheritNoPlaceAndTheFirstOnesKeepTheirs` and `Erasure.CoversAViewingThatBeginsWhileItRuns` failed in a build that had
these fixes and several others taken out. Both scripts and their controls exit 0.
