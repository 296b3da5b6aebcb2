# `<i>` in an MP4 subtitle track is shown as text

**State:** no bug
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. They patched `<i>` into a track by hand. 3915fcf made italics of it, and it now stays text.

An MP4 track keeps its styles beside the text, and has no tags. Reading tags there is what [garbled a lecturer's own `<b>`](subtitle-track-garbled.md), and the two cannot be told apart. So it stays, and the script exits 1.
