# "Continue from", or a paused seek and then Play, took 1 s on a clean 3 Mbit/s link

**State:** fixed, if Play comes at once. [A later Play](still-delays-play.md) still waits

**Cost:** A second request. If Play comes too late to overtake the first, but before its answer, the start takes about 50 ms longer on the model link: 990 ms for 938.

Found by an independent tester (a model), and also in 3915fcf. The first frame came after 987 to 1,097 ms, and after 424 to 439 ms with Play before the seek.

**Cause.** A paused seek chooses its rendition for a picture to be read, with 1,200 ms for the lead-in. Play kept that request.

**Fix.** If that request has no answer yet, and a playing seek would have chosen a smaller rendition, Play asks again. The edge drops the first request if it has not yet sent its lead-in.
The tester's script then measured 384 to 438 ms.

**Not built.** Holding a paused seek's request back until the page's script has returned would save the second request, but every action relies on a tick before and after it.

**Test.** "a play straight after a paused seek does not wait for the sharp picture", in `web/test/renditions.test.ts`, takes 420 ms, and 958 ms without the fix.
