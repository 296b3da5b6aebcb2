# A long first message shortened the starting cushion

**State:** fixed
**Cost:** none

An independent tester (a model) reported it. It was found by reading.

**Cause.** The player took all but six frames of a first message for a lead, and messages have since grown to 560 ms.

**Fix.** It goes by the protocol's longest message.

**Test.** `web/test/playhead.test.ts`.
