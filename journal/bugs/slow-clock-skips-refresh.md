# On a device whose clock is slow, `refreshToken` is not called before the token expires

**State:** open
**Cost:** none

An independent tester (a model) found it. With a clock five minutes slow, the token was renewed only after a refusal, and a failover took 2.7 s for 1.2 s.

**Cause.** `Api.renewTokenIfExpiring` compares `exp` with the device's clock.

**Fix.** None was tried, for lack of time. The page needs the edge's time, which no answer carries: a `Date` header that other origins may read would do. A token need not have `iat`.

**Test.** The suite `KnownBug` in `web/test/session.test.ts`. The fake edge of `web/test/support/page.ts` will need that header too.
