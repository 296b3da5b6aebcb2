# An interlaced recording whose size changes at a seam is refused

**State:** fixed
**Cost:** one `ffprobe` for each piece. Interlaced pictures that change their format are scaled twice

Found by an independent tester (a model): "FFmpeg made 1498 frames of picture0, not 1500".

**Cause.** The deinterlacer cannot follow a change of format, so FFmpeg started its filters afresh, and dropped the pictures that they held. At a piece's end nothing followed to fill the hole, and nobody counted a piece's frames.

**Fix.** Such pictures are brought to one format, field by field, before the deinterlacer, so the filters go on. The survey sees only key frames, and may miss a change.
So a piece's frames are counted too, and if any are missing the file is converted whole.

**Test.** `PiecesTest.AnInterlacedPictureMayChangeItsFormatAtASeam` and `APieceThatLacksFramesIsNotUsed`.
