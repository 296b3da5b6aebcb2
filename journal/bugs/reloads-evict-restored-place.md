# After a restore, one browser's reloads pushed out other devices' places

**State:** fixed
**Cost:** format: a restored place keeps 16 bits of its browser. One browser in 65,536 has places from 0.5.0 that pass for restored ones, and are listed last

Found by an independent tester (a model). Three browsers had a place each, and ten reloads of the third deleted the first one's.

**Cause.** `restore` marked a place by overwriting its client, so all restored places passed for one browser's.

**Fix.** The mark takes the upper half of the client, and a hash of the browser the lower. Places that 0.5.0 restored each count as a browser of their own.
A flag in the record would be exact, but replicas of 0.5.0 would refuse it during an upgrade.

**Tests.** `Restoring.ABrowsersReloadsStillPushOutOnlyItsOwnPlaces`.
