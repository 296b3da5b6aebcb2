# A class on a slide that leaves its buffers together escaped the booking of key frames

**State:** fixed

**Cost:** Such a class takes more streams where the link's rate is known

Found by an independent tester (a model). 64 viewers of a slide skipped back 8 s and chose speed 1.25, on a stated 50 Mbit/s. About half lost the pace, by up to 7.8%. 3915fcf has it too.

**Cause.** A request with patience is admitted before the moment of its key frames is known. `Plays::open_for` then seated all who were parked within 2 s on one stream, and nothing splits a class.

**Fix.** A stream takes waiting viewers only until it is a full class. Where more are waiting than that, none starts early for another's sake, so their key frames fall as far apart as their screens are.

**What failed.** The cap alone. Each look still opened the rearmost viewer's stream early, which bunched the key frames, and the edge shed 30 of 100. The old test passed all the same, as it did not count who was left.

**Left.** Companions are promised one slot between them. So with no slot free for newcomers they still share one stream, as a stall would be worse. Screens whose key frames come to coincide by a change of speed are not moved apart. Nor are those that went back to one frame in their buffers, even while slots are free. On the simulated 50 Mbit/s, 100 viewers lose the pace by 13% either way. With free slots and key frames spread over 2 s it is 2.3%. With them spread over 1 s the edge let 83 of 125 go. No fix was tried: a buffer that runs out cannot be refused, and nothing splits a class.

**Test.** `AdmittingToASlide.AClassThatLeavesItsBuffersTogetherGetsSeveralStreams`, which was a `KnownBug`. The script exited 0 twice, with a worst pace of 4.9% and 2.6%, so the margin can be thin. `KnownBugOfAFullCluster.AClassOnASlideThatLeavesItsBuffersTogetherLosesTheRate` and `KnownBugOfASlide.AClassWhoseScreensCameTogetherInItsBuffersLosesTheRate` show what is left.

**Later.** With [the pacer](../link-pacer.md) they start early, at moments that the link has free, in groups for which the free slots will do. Both tests now end in `KeepsTheRate`.

**Later still.** In a full cluster, 14 of 200 random classes lost the pace, by up to 7.1%. A moment counted as free if nothing was owed before it, so each group started just ahead of the last and held it up: the debt grew to 0.49 s.
A group now needs a gap that holds the key frames of its least audience. Then none of the 200 failed, nor of 400 new ones. `LeavingBuffersOnASlide` runs 32. It was not run on real programs.
