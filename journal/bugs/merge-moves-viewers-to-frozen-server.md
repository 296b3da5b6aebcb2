# A merge moved healthy viewers to a stream server that had fallen silent

**State:** fixed from the moment at which the edge suspects the server, which is within 250 ms

**Cost:** two streams that meet during such a silence stay apart until they have settled

An independent tester (a model) froze one of two stream servers while 80 pairs were meeting. From 7 to 14 viewers of the other server were merged onto it, up to 640 ms later, and got frames 270 to 420 ms late.

**Cause.** A merge asked only whether the kept stream still held frames.

**Fix.** Its server must be in touch too, as for a start that joins a passing stream. In the tester's script one viewer was still moved, 51 ms after the freeze, when no edge could know of it.

**Test.** `Failure.NoMergeMovesViewersToAServerThatHasFallenSilent` fails without the fix. A first version passed without it, as every pair kept the stream of the same server.
