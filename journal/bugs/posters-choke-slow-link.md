# The catalogue's posters took a slow link from the lecture, and stayed blank

**State:** fixed
**Cost:** a long list fills with posters more slowly

An independent tester (a model) found it. On 1 Mbit/s with 48 cards, the first 10 s had 210 frames, and 47 posters never came.

**Cause.** All were asked for at once, each timed out, and none was asked for again.

**Fix.** They come one at a time, and one that has failed is tried again when the list is next refreshed.

**Test.** The first in `web/test/browser/catalogue.test.ts`, which failed before the fix. The script and its control exit 0.
