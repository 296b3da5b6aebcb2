# One save from an old tab wiped Watched of the new recording

**State:** fixed

Found by an independent tester (a model), on a real cluster. The tab's edge had an outdated copy of the library.

**Cause.** A record kept the play of one recording, and took any other for a later one.

**Fix.** Each recording has its own play.

**Tests.** `Rows.EachRecordingHasItsOwnPlay`.
