# A stream server's crash during a switch sends a lead-in with other frames' bytes

**State:** fixed

**Cost:** none, but that such a stream fetches its lead-in twice

Found by an independent tester (a model). Sixty viewers switched rendition together, with stream servers 100 ms away, and one server was killed just after its first answers. A few viewers got a lead-in whose payloads were shifted by up to six frames.

**Cause.** The old stream goes on while the new one opens, so the new one skips to where the viewer has got to. It may skip past the frames that have come, and counted on the rest to follow. After a crash it was reopened at its first frame with no lead-in. The short lead-in was then numbered backwards from that frame.

**Fix.** A stream knows the frame at which its lead-in ends. While that is short of its first frame, any source that is opened for it is asked for the lead-in, which replaces the part that was held.
Fetching only the missing part would let the stream start before its first frame had come.

**Test.** `SwitchingAsAServerCrashes.BringsTheWholeLeadIn` fails without the fix when the server ends 3 or 10 ms after the first request.
