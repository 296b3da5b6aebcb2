# In a pause, picture in picture showed black or the wrong slide

**State:** fixed

**Cost:** the window's button shows Pause for those 0.4 s

Found by an independent tester (a model). It opened black, and kept the old slide after a seek. The caption was missing from it, and showed twice after the return.

**Cause.** The video behind the window was paused before the window had a picture, and stayed paused when the canvas changed. Captions were drawn only with a new frame.

**Fix.** Whenever the window opens or the canvas changes in a pause, the video plays for 0.4 s. `Painter.repaint` paints the standing frame again when the captions move into the picture or out of it.

**Test.** `web/test/browser/screens.test.ts`, "a picture that floats in a pause has its caption, follows a seek, and comes back clean". The window's own pixels need a display, and were checked under Xvfb. The older test of the window's play button now waits for the video to pause first.
