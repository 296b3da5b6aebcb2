# The answer to an earlier save hid that the last had none

**State:** fixed

Seeds 842 and 1054 of 1,600 showed it, once routine saves were gathered. A viewer stopped just before their edge went deaf, and the last save was acknowledged after 5.8 s.

**Cause.** Any answer stopped the 2.5 s watch on the edge, also one to an earlier save. The watch began again only with the resend, 3 s later.

**Fix.** In both players, an earlier save's answer restarts the watch, and only the last one's ends it.

**Test.** "so is one that answers an earlier save, and not the last", in `tests/scenarios/failures.txt`. The C++ player failed it before the fix.
