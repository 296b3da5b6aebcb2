# A place that had been accepted once was not offered again

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A phone saved the very frame that the laptop had once accepted, and the laptop saved
over it.

**Cause.** `OtherPlace.onSaved` did not forget the settled place.

**Fix.** It does, at every acknowledgement. An answer over HTTP that an acknowledgement has overtaken is dropped, so it cannot
bring an old place back.

**Tests.** "a place that was accepted once is offered again when it is saved again" in `web/test/consent.test.ts` failed before
the fix. The script and its control exit 0.
