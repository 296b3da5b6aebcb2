# nginx kept using a studio that had lost its library

**State:** fixed
**Cost:** the proxy's settings must be written again

An independent tester (a model) found it. With one of two studios answering 503, 15 of 20 requests failed.

**Cause.** The studios' settings lacked the edges' `proxy_next_upstream`, and a zone in which workers share what has failed.

**Fix.** They have both. For changes, see [a later bug](changes-never-pass-failing-studio.md).

**Test.** `TwoStudios.OneThatHasLostItsLibraryIsPassedOver`, which failed without the fix.

The script and its control exit 0.
