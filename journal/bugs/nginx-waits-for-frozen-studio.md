# Without TLS, nginx held teachers' requests at a frozen studio

**State:** fixed
**Cost:** the proxy's settings must be written again. A change to a lecture that takes over two minutes gets 504, as behind HAProxy

An independent tester (a model) found it. 15 of 20 requests had no answer in 40 s.

**Cause.** Studios inherited the hour for which a viewer's connection may be silent.

**Fix.** Lists and uploads wait 30 s, and other requests two minutes. nginx has no health checks, so a request is its only probe: some still wait that long while a studio is frozen.

**Test.** `TwoStudios.AFrozenOneIsPassedOver`, which failed without the fix.

The script and its control exit 0.
