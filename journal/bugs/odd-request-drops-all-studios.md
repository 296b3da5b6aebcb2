# Behind nginx, oversized requests shut every teacher out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Requests with 45 kB of headers and no token made nginx take every studio for dead.

**Cause.** The studio closed without an answer when a head was bad, and nginx had no backup for studios.

**Fix.** A bad head gets 400 or 431. In nginx's settings each studio is its own backup, as each edge is.

**Test.** `StudioHttp.ABadHeadIsAnswered`, which failed without the fix.

The script and its control exit 0.
