# A waiting crowd on a slow link delays a failure's victims

**State:** no longer shows, and no cure is known

**Cost:** none

[A simulation](K15.md) showed it once. It needs far more students than the links carry: on two edges of 4 Mbit/s that serve 80, it showed with 900 students and TLS, and not with 450.
An edge freezes, and in two runs of four the last victims waited 7 s. Many who played also lost the rate.

**Cause.** The frozen edge's waiting students take their retries to the other edge, and each needs a handshake there. Retries are spaced for the processor, at about 200 a second, whatever the link.
The survivor takes those bytes for another program's. In the traced run its room fell from 72 to 51 viewers, and it refused the last two victims until the crowd had moved.

**Attempt.** Spacing retries so that their handshakes would take a tenth of the link, which changes nothing from 100 Mbit/s up. In three runs all victims went on within 1.4 s, and the room held.
But refused students were then told to wait for half a minute or more, and there were 61 to 97 violations, against 1 to 40 before. Those that we read were of the rate, as the runs ended. That was not traced, so the change was not kept.
It is the best lead: `Connections::refuse` would take the longer of `kBetweenRetries` and the link's time for 30 kB.

**Test.** It also checks that as many play again 20 s later.

Since the changes to refusals and to saving in 0.8.0, none of 30 seeds shows it, where one in four did. We did not trace which change ended it. The test is now `AWaitingCrowd.OnASlowLinkDelaysNoVictim`, and holds its first four seeds to the promised 3 s.
