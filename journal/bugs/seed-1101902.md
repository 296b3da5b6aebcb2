# A refusal on a kept connection comes late

**State:** fixed
**Cost:** none

Seeds 1101902 and 1203742 found it. Refusals took 516 and 520 ms, with one edge silent and no quorum.

**Cause.** A player takes half a handshake for a round trip. A simulated connection without TLS opens in one, so the second edge was given 50 ms too long.

**Fix.** Both players allow a kept connection as long as a handshake.

**Test.** `Requests.ARivalOnAKeptConnectionIsLeftTimeForItsAnswerToComeBack`.
