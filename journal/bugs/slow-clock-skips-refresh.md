# On a device whose clock is slow, `refreshToken` was not called before the token expired

**State:** fixed
**Cost:** one more field, `time`, in the answer to `/v1/lectures/N/start`

An independent tester (a model) found it. With a clock five minutes slow, the token was renewed only after a refusal, and a failover took 2.7 s for 1.2 s.

**Cause.** `Api.renewTokenIfExpiring` compared `exp` with the device's clock. So did the choice of a token for a lecture's last save.

**Fix.** A lecture's start gives the edge's time, and the player goes by the later of the two clocks, so that an edge with a slow clock delays nothing. A token need not have `iat`, and a `Date` header would have to be exposed to other origins.

**Left.** A clock that is set back during a lecture is noticed only when the route is next fetched. The catalogue chooses among a tab's stored tokens by the device's clock, before it has asked any edge.

**Tests.** "a token is replaced in its last minute though the device's clock is slow" in `web/test/session.test.ts`, which fails without the fix, and `Http.ALecturesStartGivesItsRouteAndTheStudentsOwnPosition`.
