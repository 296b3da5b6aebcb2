# During one upload, nginx sent every caption file to the studio that had lost its library

**State:** fixed
**Cost:** the proxy's settings must be written again. nginx may keep 4 MiB of a request in a temporary file before any token is checked, where it kept 1 MiB

An independent tester (a model) found it, on the real programs. One of two studios lost its library while a colleague uploaded to the other. All 12 tries to store captions got 503.

**Cause.** With `least_conn`, the studio that fails at once always has the fewest requests. nginx does not count a 503 to a body that it streams.

**Fix.** nginx streams only uploads. It holds other bodies, so it counts the 503 and sends them to the next studio. It refuses a body over 4 MiB itself, in a studio's words. An upload that gets a 503 asks for its offset next, and that request is counted.

**Test.** `TwoStudios.CaptionsPassOverOneThatHasLostItsLibrary`.
