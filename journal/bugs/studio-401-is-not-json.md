# A studio's 401 was not the documented JSON

**State:** fixed
**Cost:** none

An independent tester (a model) found it. An expired token got plain text.

**Cause.** The studio passed on the edges' refusal of a token.

**Fix.** It keeps that refusal's status and headers, with the code `unauthorized` and the same words as `detail`.

**Test.** The test of who may do what, in `tests/library/test_studio.py`, reads the code. It failed without the fix.

The script and its control exit 0.
