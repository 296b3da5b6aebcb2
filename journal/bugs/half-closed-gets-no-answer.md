# A client that had shut its sending half got no answer

**State:** fixed

**Cost:** A client that closes while its answer is being made keeps its connection until that is ready, for 30 s at most.

Found by an independent tester (a model). 179 of 180 requests followed by `shutdown(SHUT_WR)` got no byte.

**Cause.** The end of input ended the connection, though the handler still owed its reply.

**Fix.** The connection stops reading, and ends once the whole answer is written. Over TLS that needs the client's close notice.

**Tests.** `Flood.AClientThatHasShutItsSendingHalfIsAnswered` failed before the fix, and the script exits 0. TCP cannot tell a
close from half a close, so the test of a client that has gone, `Http.IgnoresAReplyToAClientThatHasGone`, now resets its
connection.

**Later,** an empty folder began to [answer its list with 503](ready-on-empty-folder.md), so the script and its control both exit 1 for
that path. An independent check (a model) found that to be the only reason. With `lectures/` made in that folder, the script exits 0.
