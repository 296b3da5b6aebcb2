# A few students' seeks broke the rate of those who only watched

**State:** fixed

**Cost:** On a link that is nearly full, or in a herd on a narrow one, starts and seeks between key frames are refused

Found by an independent tester (a model). Three students scrubbed on an edge whose link was 86% booked, and 7 to 13 of 49 others lost the rate.

**Cause.** A seek was taken to cost the link nothing, but each brings up to 2 s of video at once.

**Fix.** An edge counts the bytes of the lead-ins that it admits, and takes them off at the rate that its streams leave. While over 40 ms of the link are outstanding, it refuses a viewer's own start or seek that needs one.
A stream server's lead-ins are still not counted. Its streams have a lead of 520 ms, and I did not test whether that is enough.

**Test.** `AdmittingOnAStatedLink.SeeksAreRefusedWhileLeadInsFillIt` fails without the fix. The script exits 0.
