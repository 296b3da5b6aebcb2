# `convoy report` passed a run that lacked a part

**State:** fixed
**Cost:** a script that judges some parts alone must pass `--partial`

An independent tester (a model) found it. Given one of two parts, it exited 0 though the other had violations.

**Cause.** The exit code came from the violations alone.

**Fix.** It exits 2. `scripts/hosts/merge.py` judges hosts one by one and reports missing parts itself, so it passes `--partial`.

**Test.** `Operations.ARunThatLacksAPartHasNoResult`. It was not run without the fix.

The script and its control exit 0.
