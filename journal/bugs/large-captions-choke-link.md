# Captions that took over 5 s to download never showed

**State:** fixed
**Cost:** none

Found by an independent tester (a model). On 1 Mbit/s, 700 KB of captions were fetched eight times in 50 s, beside the video, and never shown.

**Cause.** A request's 5 s covered its body too, however well that was flowing.

**Fix.** For captions and posters, the 5 s count from the latest bytes.

**Test.** "a file that keeps coming may take any time" in `web/test/downloads.test.ts` failed before the fix.
