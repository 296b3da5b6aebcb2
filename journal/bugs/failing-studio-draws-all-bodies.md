# During one upload, nginx sends every caption file to the studio that has lost its library

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Promise.** O16, and docs/studio.md ("On 503, ask another studio").

**Trigger.** One of two studios loses its library while a colleague uploads to the other. A program tries 12 times to store captions, with a body that takes 60 ms. All 12 get 503.

**Cause.** By reading: with `least_conn` (9c6cf57c), the studio that fails at once always has fewest requests, and a 503 to a streamed body is not counted. A request with no body, such as an open page's poll, should cure it for 30 s.

**0.5.0** fails every other try, so one retry succeeds: a regression. 2 runs of 2. The control has no colleague, and fails every other try too.

**Test.** `tests/open_bugs/studio/failing-studio-draws-all-bodies`, which is expected to fail.
