# An edge with a damaged description went by the old one

**State:** fixed
**Cost:** availability: a lecture whose new description cannot be read is left to other nodes at once

An independent tester (a model) found it. It opened a postponed lecture at the old time.

**Cause.** The scanner noted the damage, and kept the old entry.

**Fix.** It drops the entry, also when a bucket goes away between announcing a change and giving it. Unreadable descriptions
are tried at every scan.

**Test.** `CatalogueScannerTest.NeverGoesByAnOlderDescriptionThanOneThatItCannotRead`. It failed before the fix. The script
and its control exit 0.

A description that hangs has [a file of its own](hung-description-stops-scans.md).
