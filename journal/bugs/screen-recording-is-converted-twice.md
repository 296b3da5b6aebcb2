# A screen recording is converted in pieces, and then again whole

**State:** fixed
**Cost:** a piece may decode from one key frame earlier

Found by an independent tester (a model), in MP4 with B-frames, and with a second picture track in Matroska.

**Cause.** A seek was taken to reach the key frame before the time asked for. In MP4 FFmpeg goes by the times of decoding, and the key frame that ends a still is decoded at the still's beginning. In Matroska it goes by the first track's key frames.
So the piece began too late, and its seam did not fit.

**Fix.** `Source::seek_for` asks for the wanted key frame's own time, and never for one at which the next is decoded. The survey's parts use it too.

**Test.** `PiecesTest.AKeyFrameThatIsDecodedBeforeItsSlideEndsIsNoEntry` and `ASecondPictureTrackIsEnteredAtItsOwnKeyFrames`.
