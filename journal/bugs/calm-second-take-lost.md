# A calm, silent second take was lost after a moving one

**State:** fixed
**Cost:** ingest reads a Matroska or WebM file once more. Joined parts whose clocks run on are refused too, though FFmpeg can read some of those whole

An independent tester (a model) found it, in trying an earlier fix. Of two joined WebM captures, the first had 30 pictures a second and the second one. Ingest kept the first, with exit 0. 3915fcf does too.

**Cause.** A join was [guessed from repeated times](joined-takes-lose-second.md), valued at the first take's spacing, so about 100 pictures could go.

**Fix.** The file is searched for another header that is followed by a segment. That is a take if the file's elements make sense at least as far from there as from the first segment, and it is not in an attachment.
So a first take may break off at any byte. A frame that holds such bytes is no take, unless the file is damaged before or in its cluster, or the frame ends exactly with a whole Matroska file. Those are refused.

**What failed.**

- FFmpeg's messages. Six joins gave five different ones, and those after a cut are the same as for any damage. So the elements are stepped through here.
- Searching only from where the first segment stops making sense. A cut element can end just where one of the next take's does: a test of every cut found 26 such places in two small files.
- Adding that the clock goes back. That left one of the 26.
- Dropping the guess for this container. A joined file that was then copied with `-c copy` has one header, and only its repeated times tell. So [the guess](joined-takes-lose-second.md) stays.

**Tests.** `AwkwardRecordingTest.ASilentSecondTakeOfAFewPicturesIsRefused` failed without the fix, for all three files. `MatroskaTest` has every cut, open sizes, attachments and frames.
