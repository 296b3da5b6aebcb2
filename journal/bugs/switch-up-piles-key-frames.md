# A class that switched to a larger rendition overfilled the link with key frames

**State:** fixed

**Cost:** Where the link's rate is known, part of a class on a slide stays in the smaller rendition

Found by an independent tester (a model). 90 viewers started together on a small rendition of a slide and then switched up, on a stated 50 Mbit/s. 19 to 51 lost the rate.

**Cause.** [The booking of key frames](key-frames-overfill-link.md) and of lead-ins left every switch out.

**Fix.** A switch to a higher rate is judged as a seek. A refused viewer plays on in the rendition that they have, and a switch down is never refused for this.

**Left.** A switch keeps the moment of its key frames, so a retry fits only once others have moved.

**Test.** `AdmittingToASlide.AClassSwitchesUpOnlyAsFarAsItsKeyFramesFit` fails without the fix. The script exits 0. No browser was run.
