# A first packet of sound that is said to last long draws a false warning

**State:** fixed
**Cost:** none known

Found by an independent tester (a model). With `-use_editlist 0`, B-frames and two pictures a second, FFmpeg writes an MP4 file whose first packet of sound is said to last 1 s, and holds 0.128 s.
Ingest warns that "its sound cannot be decoded from 0:00 to 0:01", though the file is whole. It did so before recordings were converted in pieces too.

**Cause.** `report_loss` compared the packets' stated lengths with what was decoded.

**Fix.** A long packet whose beginning was decoded counts as whole, as the rest of its time is a pause.

**Test.** `AwkwardRecordingTest.AFirstPacketOfSoundThatIsSaidToLastLongIsNoLoss`.
