# A replaced recording gave students the captions that a trim had hidden

**State:** fixed

**Cost:** the hidden cues are deleted with the old recording, as its hidden pictures are

Found by an independent tester (a model). A teacher trimmed a passage away and released the lecture. After `lectures replace`, students read the passage's words.

**Cause.** A replacement ends the trim and keeps the captions, so each track went back to its untrimmed file.

**Fix.** A track keeps the cues that students had, and the command says so. Keeping the untrimmed file beside it would not do: the next edit of any track fits all of them to the trim, which is gone.

**Test.** `CaptionsTest.WordsThatATrimHidesGoWithTheOldRecording`.
