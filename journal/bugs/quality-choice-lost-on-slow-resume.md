# A quality that was chosen in a pause was lost if the resume was slow

**State:** fixed

**Cost:** such a resume waits for its answer, like a seek

Found by an independent tester (a model). A student went from the sound alone to Automatic in a pause, and the answer to Play took 600 ms. The lecture stayed without its picture for good.

**Cause.** With a paused picture in the new quality at hand, the resume counted as a wish for a sharper picture only. That is withdrawn after 420 ms, the old buffer plays, and later requests keep the buffer's rendition.

**Fix.** While the buffer is of a quality that the student has left, the viewing is not told of the paused picture. So the resume is an ordinary request, which stands until it is answered. The C++ player has no paused pictures.

**Test.** `web/test/quality.test.ts`, "one that is chosen in a pause outlasts a slow answer to the resume".
