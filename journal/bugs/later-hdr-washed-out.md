# HDR that began in mid-file was washed out

**State:** fixed
**Cost:** a file with several kinds of colour goes through the conversion of each

An independent tester (a model) found it. White came out as 146 of 255, with no warning.

**Cause.** One conversion was chosen from the track's headers, which describe its beginning.

**Fix.** The survey reads each key frame's colours, and each stretch gets its own conversion. [The design](../pictures-and-edits.md) has the options.

**Test.** `ChangingPicturesTest.EachPartHasTheColoursThatItWouldHaveAlone`.
