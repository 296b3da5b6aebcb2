# Starts were later than at 3915fcf while edges greeted a failure's victims

**State:** fixed
**Cost:** none

Release night on one machine showed it: two starts of over 500 ms just after an edge froze. In [alternating runs](../cost-of-the-fixes.md#a-frozen-edge) the slowest openings were about 35 ms later than 3915fcf's.

**Cause.** [The fix for floods](request-flood-stops-viewers.md) put every step of a TLS handshake among the HTTP requests, which are served a turn after they are noticed. A busy edge's turns are long.

**Fix.** The two steps that every handshake has go with the links. Any further one gives way.

**What failed.** I first suspected the victims' longer reports. They take 3% of an edge's time in a failover, and the total had not grown. My first fix let all steps go ahead.
An independent tester (a model) then sent 9,000 greetings a byte at a time, and the slowest seek took 375 ms in place of 90.

**Tests.** `TlsBehindRequests.*`. One fails before the fix, and the other with the first attempt.
