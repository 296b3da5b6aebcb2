# A few students' seeks overfilled a stream server's link

**State:** fixed

**Cost:** On a server's link that is nearly full, or in a herd on a narrow one, starts and seeks are refused

Found by an independent tester (a model). Three students scrubbed on a server whose stated link was 85% booked, and all 45 others lost the rate.

**Cause.** A server booked a stream's steady rate, but sends its lead-in and its lead at once, up to 2.5 s of video. [The fix on the edge](lead-ins-overfill-link.md) had left servers out.

**Fix.** The room keeps count of such bursts, and takes them off at the rate that the streams leave. While over 40 ms of the link are outstanding, a server refuses to open a stream for a viewer's own action.
The edge marks those, as a seek that swaps a stream is owed demand just as a victim is. It asks other servers, and for owed demand again until the answer is due. An edge of 3915fcf marks none.
The fixed 40 ms [refused viewers on an idle link](idle-server-link-refuses.md), and now grow with the room to spare.
The lead counts too, or more scrubbers would do the same with key frames.

**Test.** `Shortage.ScrubbersDoNotOverfillAServersStatedLink` fails without the fix. The script and its control exit 0.
