# A MOV file with several edits got a dead tail, and blanks showed what was cut off

**State:** fixed
**Cost:** such a file is copied, and what is cut out is decoded too

An independent tester (a model) found it. Three passages of 10 s in all became a lecture of 22 s. A blank showed the recording's first seconds. Changes of speed were ignored.

**Cause.** Convoy left edit lists to FFmpeg 5.1, which reads a blank as the track's beginning and knows no speed. The survey's copy of packets raised the times after a cut to those of the discarded packets before it.

**Fix.** Convoy reads the list, has FFmpeg read the track uncut, and places each passage itself. [The design](../pictures-and-edits.md) has the options.

**Test.** `EditListTest`.
