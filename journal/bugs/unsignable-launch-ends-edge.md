# A launch that could not be signed ended the edge

**State:** fixed

**Cost:** none

Found by reading. If `token.keys` had no key for students, a launch that had waited for the platform's keys threw into the event
loop.

**Fix.** It is logged, and answered with 500.

**Tests.** `CoursePlatform.ALaunchThatWaitedForAKeyAndCannotBeSignedEndsNoEdge` fails against 3915fcf.
