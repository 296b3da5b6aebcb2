# A stream server with a hung file did not exit on SIGTERM

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It logged "stopped" and ran on.

**Cause.** Its destructor waited for the reading threads.

**Fix.** A stream server or an edge exits at most a second after its loop has ended. Neither has anything to save then.

**Test.** `Libraries.AServerWithAHungFileStillExits`. It failed before the fix. The script and its control exit 0.
