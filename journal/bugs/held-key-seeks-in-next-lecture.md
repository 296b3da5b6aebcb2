# A held key carried one lecture's time into the next

**State:** fixed
**Cost:** a key that is held through a change of lecture must be pressed again

An independent tester (a model) found it, in a fix that no release had. A student held → while a site opened the next lecture in the same element. When she let go it jumped from 40:01 to 0:20, and Play replaced her place.

**Cause.** The bar kept the held key's steps when the session changed, and the key's release skipped to them.

**Fix.** Closing a session abandons a drag or steps. A key's repeats count only in the session that had its first skip, or they would run on through the next lecture.

**Test.** "a key that is held while the page opens another lecture does not move that one" in `web/test/browser/place.test.ts`.
