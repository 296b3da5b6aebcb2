# A clock by which things may be deleted

## The problem

The store's retention and the studio's sweeps compared a date with the wall clock, and deleted. Independent testers (models) set a clock forward for a few
seconds, and lost places, lectures and uploads for good. The store asked all replicas to agree, but five replicas on one machine have one clock.

## Options

| Option | Why not, or why |
|---|---|
| Ignore a jump above some size | Smaller jumps still delete early, and a machine that was really off for longer never deletes again |
| Count only monotonic time, kept on disk | Safe, but each outage adds to the lag for ever, and a first start in 1970 ends all deleting |
| Catch up at a bounded rate, such as twice real time | A wrong clock then deletes at half the period |
| Count monotonic time, and believe a jump once it has stood for the whole period | Chosen |

The last needs no guess about which clock is right. When a jump has stood for the period, all that was dated before it is really that old, and all that was
dated after it was dated by the new clock. A jump back is believed at once, as things are dated by it from then on.

## Cost

Time for which a process was down cannot be told from a jump. So what was dated before an outage is deleted later, by the length of the outage. One jump is on
trial at a time, so the clock is level again at most two periods after the last.

`PacedClock` in src/base/core is the rule. `PacedClock.CallsNothingOldThatIsNotAndCatchesUpOnceTheClockIsLeftAlone` checks both claims under random jumps and restarts.
