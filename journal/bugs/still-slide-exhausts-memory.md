# A slide that stands for a minute exhausts memory

**State:** fixed
**Cost:** a file that is converted whole is read once more, for its sound. The picture that a file ends with still takes about 1 kB for each repeat

Found by an independent tester (a model). A 1080p screen recording has no pictures while nothing changes. It took 130 MiB for each second of that, so a slide of 70 s failed its upload.

**Cause.** FFmpeg 5.1 works for whichever output is furthest behind, and keeps what the others are given meanwhile. All of `fps`'s repeats were then scaled before any was encoded. There were four ways there:
the output for closed captions got no picture, that for seams got only two, sound in the same run had a gap or had ended, and at the input's end FFmpeg runs its filters dry in one go.

**Fix.** Only the renditions can be behind. The other outputs always get a first picture, and their clocks run a million seconds ahead until they are written. The sound has a run of its own; where a clock may jump, each run still reads both tracks, so both mend it alike.
At the input's end, the repeats wait in a `fifo` while they still share their pixels.

**Tried.** With a bare command and a still of 60 s at 360p: 84 MiB alone, 553 beside an output with no pictures, 555 beside sound that had ended, and 83 with that output's clock ahead. Giving every tiny picture to the captions' output would have mended only the first way.
`tpad` before `fps` also mends the last, but needs the source's frame rate, which may be unknown or 90,000.

**Test.** `StillSlideTest`, for each of the four.
