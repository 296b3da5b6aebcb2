# A distant resume reaches a faster speed late if its edge is deaf

**State:** fixed
**Cost:** none

Seed 5572 found it, at a round trip of 80 ms. A viewer resumed with a faster speed that no edge had granted yet.
The buffer played at the old speed after 420 ms, and at the chosen one after 512 ms. No frame or place was wrong.

**Cause.** Two edges were full and one was deaf. The fourth admitted the booking after 409 ms. While that answer was on its way, the player began the old speed, withdrew the booking and made it anew.
We had first blamed the deaf edge, until the simulation could print a student's messages.

**Fix.** In both players the booking stands while the old speed plays.

**Test.** The scenario "a resume that plays at the old speed does not withdraw the booking of the faster one".
