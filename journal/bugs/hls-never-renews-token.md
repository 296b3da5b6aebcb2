# HLS did not call `refreshToken` in the token's last minute

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The token ran out during play, with no call.

**Cause.** The timer was the session's, which the fallback closes.

**Fix.** `PlainPlayer` has the timer too. A link still ends with the token that it was made under. The video is then loaded again at its position, now without the wait that follows a failure.

**Test.** `web/test/browser/fallback.test.ts`, "it renews a token in its last minute".
