# A pause from a `frame` listener on a busy page leaves a black picture

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. A frame is also painted after the pause. The black picture is new since [the fix for a busy laptop](busy-laptop-plays-on-in-pause.md).

**Cause.** Not traced.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
