# A change of speed showed its first frame after 500 ms

**State:** fixed

**Cost:** that run starts with up to 200 ms less cushion

Found by an independent tester (a model). On `wifi` it took 510 to 537 ms.

**Cause.** The time for the cushion was counted from the end of the wait for that speed's route.

**Fix.** It counts from the student's action.

**Tests.** "a change of speed counts its wait for the route towards its start" in `web/test/connections.test.ts` took 630 ms
before the fix. The script and its control exit 0.
