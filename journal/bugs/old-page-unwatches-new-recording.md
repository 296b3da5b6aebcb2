# A page of a replaced recording took Watched from the new one

**State:** fixed

**Cost:** an edge looks the lecture up in memory at each save

Found by an independent tester (a model). A laptop was left paused, the teacher replaced the recording, and the student watched all of the new one on a phone. One seek in the laptop's pause then erased all that the phone had played. No release had the bug.

**Cause.** A save named the recording of its connection's last admission, and the store takes a save of another recording for news of a replacement.

**Fix.** A save names the recording that the edge knows now, and adds no play if its viewing was admitted to another. An edge that has not yet learnt of a replacement can still undo what was played of the new recording meanwhile.

**Test.** `BadCopies.APageOfAReplacedRecordingLeavesTheProgressOfTheNewOneAlone`.
