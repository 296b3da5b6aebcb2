# A first packet of sound that is said to last long draws a false warning

**State:** open
**Cost:** a needless warning. The lecture is the same as before the pieces

Found by an independent tester (a model). With `-use_editlist 0`, B-frames and two pictures a second, FFmpeg writes an MP4 file whose first packet of sound is said to last 1 s, and holds 0.128 s.
Ingest warns that "its sound cannot be decoded from 0:00 to 0:01", though the file is whole. It did so before recordings were converted in pieces too.

**Likely cause.** `report_loss` compares the packets' stated lengths with what was decoded.
