# Taking an offer did not keep the place that was left, if another device had continued from it

**State:** fixed
**Cost:** a page of 0.5.0 cannot ask for that, so its retries can still bring back a place until it is reloaded

An independent tester (a model) found it, for 8 of 8 students and with no fault. It came with [the notes of replaced places](retried-pause-revives-place.md), and was never released.

**Cause.** The web player saves its paused frame again on purpose, and the edge took that for a retry.

**Fix.** Such a save names its own frame in `from`, and is listed. So is a save with no `stamp`. Leaving out `paused_ms` was rejected, as the retries of an undated save outrank later pauses.

**Tests.** "taking an offer in a pause keeps a place that another device had replaced" in `web/test/places.test.ts`, which failed without the fix, and `Saving.AReplacedPlaceIsKeptAgainIfItsPlayerAsksForThat`, which was not run without it.
