# Five seconds of a fast clock deleted places for good

**State:** fixed
**Cost:** places expire later by the time for which most replicas were down, or by a step back of most clocks. The replica's state and its answers have a new field each

Found by an independent tester (a model). With five replicas on one machine and a period of 30 days, a jump of 60 days lost 8 of 12,000 places.

**Cause.** `Retention` took five processes for five clocks, and moved the first day kept at once.

**Fix.** Each replica keeps a [paced clock](../paced-clock.md) in its state. A day expires only when most of those have reached it, and every replica wants it. Used links expire by the same clocks.
Requiring every paced clock was rejected: one dead clock battery would halt retention for a whole period. A new disk takes its peers' lowest reading, or disks that are replaced during a jump would come to believe it.

Reading the code showed two more losses of the kind. A record that was dated during a jump, or any record while all clocks were slow, passed for misdated, and then aged by its generation, which may be a year old.
Such a record now ages from the day on which that is noticed, and no day that a replica has lived through counts as the future.

We guessed that a step back needed nothing more, as paced clocks follow it down. Six of 100 seeds, which mix steps with crashes and lost disks, lost places all the same.
So a replica also dates no write before the latest day that it has lived through, until it has been behind that day for a whole period.

**Tests.** The suite `ClockSteps`, and `Storm.NoStepOfAClockLosesAPlace` with the planted bug `BelieveClockJumps`. The simulated store's `set_day` used to move the date alone, to stand for days that pass. It now moves the replicas' monotonic time too.

**An added shard** had only its wall clocks to go by, and one that was added during a jump hid and deleted the places that it copied. New disks whose peers are all new now take the lowest reading of the other shards.
See `ClockSteps.AShardThatIsAddedDuringAJumpDoesNotBelieveIt`. The storm also draws `add-shard` under clock steps.
With the lowest reading alone, a trace of 300 seeds showed copies being hidden that slow clocks had dated, and with the following it showed none. New disks also take the latest day that the others have lived through: a shard that is added under slow clocks must date no write that the old one would take for expired.

**The limit.** A store whose disks are all new, or all fresh from 0.5.0, has only its wall clocks to go by at its first start.
