# The changelog's upgrade did not work as written

**State:** fixed
**Cost:** none

Shown in three ways by an independent tester (a model). The backup was asked for when no installed program could make it. `platform.deployments = "all"` stopped every node of 0.6.0 that read it.
And a cluster whose library was still empty had no studio afterwards, and could erase nobody.

**Cause.** Two rehearsals each had their own idea of the steps, and nothing followed the words. The programs at fault are the released ones, and an empty folder cannot be told from one that is not mounted, so only the words could change.

**Fix.** The steps begin with the backup, change the config only after the installation, and always run `lectures begin`.

**Test.** `tests/audit/upgrade_steps.py` reads the steps from the changelog and carries them out, for `tests/audit/upgrade.py` and `tests/shipping/rehearse_upgrade.py` alike. It fails for a step that it does not know, or a node that no step restarts.
They need the old release's program, so they are run by hand.
