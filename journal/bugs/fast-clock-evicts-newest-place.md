# After a fast clock, a later place was pushed out before earlier ones

**State:** fixed
**Cost:** two devices' saves that reach replicas in different orders may need one more round

Found by an independent tester (a model). One save under a clock 30 minutes ahead was enough.

**Cause.** Each new first place was timed after the last one, so the future was handed on, but an update could not pass it. Eviction goes by those times.

**Fix.** `time_of_save` times every save after all the others in its list, at the edge and in each replica. So the times count the order of saves, and follow the clock only where that agrees.
The times that are shown stay ahead until the clock has caught up.

**Tests.** `ClockSteps.ThePlaceThatWasSavedFirstIsPushedOutThoughAClockWasFast`, and `Storm.NoStepOfAClockLosesAPlace`, whose students have eight viewings. All 100 of its seeds failed with `time_of_save` taken out.
`Updates.AdvanceOnlyAPlaceThatIsListedAndNeverSetItBack` expected a tie of two times, and now expects the later save to be a microsecond later.
