# With an unedited config, the upgrade's step 1 breaks its step 2, and then `erase` and `export`

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** 0.4.0 runs from the packaged `convoy.toml`, never edited. Installing 0.5.0 replaces such a conffile without asking. The script makes that replacement itself, and needs `OLD_CONVOY`.

**Expected.** The steps work as written.

**Got.** Step 2's backup with the old program fails: "`role` must be stream, edge, store or director". After the restarts, `positions export` and `erase` exit 2 with "no studio can answer… Run this again", and `convoy stats` fails.

**Runs.** 3 of 3. The control keeps the old file, and all succeed.

**Cause.** packaging/convoy.toml now lists `studio-1`, `store-4` and `store-5`, which no step starts. The changelog says to keep the old program, but not its config.

**How ordinary.** Only one-machine installations that use the defaults, or put their settings in /etc/default/convoy. The failures are loud.

**Test.** None, as its script needs a build of 0.4.0.
