# A change of speed spends 200 ms waiting for a route, and then starts late

**State:** fixed
**Cost:** a distant student's change of speed more often goes by the old route, or dials a rival

An independent tester (a model) found it, and wrote this account.

**Trigger.** The web player, with TLS and a round trip of 40 ms. The edge that serves its page and its frames freezes, and the student changes speed.

**Expected.** A frame at the new speed within 500 ms, as for a seek.

**Got.** 668 to 698 ms, with nothing to decode. With no quorum, `/start` is slow too: in load runs, a waiting "continue" that changed speed was refused after 501 to 510 ms.

**Runs.** 3 of 3 on quiet cores, with six students of six. In the control they seek, in 421 to 436 ms.

**Cause.** `Session.setSpeed` waits `ROUTE_WAIT_MS` before it asks. `Request` then reckons `answerBy`, its hedges and `within_ms` from its own start, not from the action. By reading, and from the messages.

**How ordinary.** One fault, in the second before the player notices it.

**Fix.** The request counts from the action. The wait for the route is one hedge, 150 ms, and counts towards the time after which a rival is asked. The C++ player does not wait for a route.

**Test.** "a change of speed at a frozen edge takes little longer than a seek" in `web/test/session.test.ts`.
