# With multicast, `ended` could come before the last frames

**State:** fixed

**Cost:** none

Found by an independent tester (a model), by reading, and shown by a test. The product's players go by frame numbers and were not harmed.

**Cause.** The edge sent `ended` before the `tune` that says where the channel ends. Only that makes a listener hold messages back until a late or lost datagram is in.

**Fix.** The `tune` goes first.

**Test.** `Playback.AListenerIsToldWhereItsChannelEndsBeforeTheLectureDoes` fails without the fix.
