# A hung disk could stall a stream server's sending thread

**State:** open, and never seen

**Cost:** that server's viewers move to others, as after a failure

Found by reading, when [frames began to be read on that thread](../stored-video.md#one-pass-at-the-stream-server).

**Cause.** It reads the page cache with `RWF_NOWAIT`. On a miss, some kernels may still wait for the file's block map. We did not bring that about on a real disk.

**Fix.** None. One exists: send every read through a disk thread again, as when the servers took 109 µs a viewer-second, and not 89.
It would gain only a few seconds for uncached streams, since a server whose disk hangs altogether loses each of them to another anyway. Streams that lie wholly in its page cache would be spared a move.

**Test.** `BadMachines.AServerWhoseSendingThreadHangsIsGivenUpAndUsedAgain` holds back all that a server sends to edges, while the director goes on hearing it.
Its viewers go on within 3 s, nobody is refused or starts late, no place is lost, and it carries streams again afterwards. No test is expected to fail, as no promise breaks.
