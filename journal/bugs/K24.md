# K24: multicast broke the rate with 20,000 viewers

**State:** open

**Cost:** none

Found by the multicast benchmark. Two runs had 243 and 1,098 violations where unicast had none.

**Cause.** Unknown. A fault in leaving a channel for the brake is not ruled out.

**Fix.** None tried. An independent tester (a model) found nothing with real multicast under loss, holds, drains and kills, at a far smaller size.

**Test.** None shows it.
