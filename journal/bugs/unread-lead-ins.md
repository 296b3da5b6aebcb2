# A client that sought and did not read grew the edge by 150 MiB

**State:** fixed

**Cost:** A `play` is refused while 512 KiB are unread

Found by an independent tester (a model). Four connections read nothing, and sought 6.7 times a second.

**Cause.** No request looked at the backlog, and each admission queued a lead-in. Refusals and answers to saves piled up in the same way, more slowly.

**Fix.** A `play` behind 512 KiB gets `too_many_requests`, as its first frame could not come in time. A connection that sends 200 messages during one backlog is closed with `flooding`.

**Test.** `Conduct.SeeksThatAreNotReadQueueABoundedAmount` and `OneWhoKeepsAskingAndNeverReadsIsClosed`. Both failed before the fix. The script (8 MiB) and its control (5 MiB) exit 0.

I first meant to close any connection after 20 s of backlog, but a reader who only pauses must still find `detached` later. The test's first bound, 1 MiB, forgot the 4 s of frames before a slow reader is detached. Sixteen such connections to a lecture of a high bit rate can still hold more than 16 MiB together; that was not measured.
