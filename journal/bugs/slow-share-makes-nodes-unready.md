# A large library on a file server made every node unready

**State:** fixed
**Cost:** up to 64 short-lived threads for each look at a folder

An independent tester (a model) found it, in trying the fixes to lectures. [The limit on a scan](hung-description-stops-scans.md) caused it.

**Cause.** A scan looked at 12,000 descriptions one by one. At 2 ms each, that passed for a folder that hangs.

**Fix.** It looks at 64 at once, so the limit is met only at 50 ms each.

**Test.** `SlowShareTest.DescriptionsAreLookedAtManyAtOnce` failed before the fix. The script and its control exit 0.
