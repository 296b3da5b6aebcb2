# A cut within a still slide puts the picture ahead of its sound

**State:** fixed
**Cost:** such a file is copied once, and converted in one piece. Each MP4 or MOV file with an edit list is read once more

Found by an independent tester (a model). A screen recording that was cut without encoding, 7 s before its next slide, lost its first slide and had all others 7 s early. A cut that lay within one slide gave no picture at all.
Trying the other end showed two more: a lecture that went on for the whole of the slide in which it was cut, and a refusal as "cut short".

**Cause.** One plain cut was left to FFmpeg, which cuts only between pictures.

**Fix.** If either end of the cut falls in a gap of over 0.1 s between pictures, the list is followed by passages, as any longer one is.

**Test.** `EditListTest.TheOnlyCutMay…`.
