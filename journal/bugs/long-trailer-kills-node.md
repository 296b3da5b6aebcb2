# One HTTP request with a long trailer ended any node

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A chunked request with no token, whose trailer had a field of 66,000 bytes, ended each
of the four roles.

**Cause.** `LimitedParser` limited a trailer only while Beast asked for more. A whole one was stored, and Beast threw
`std::length_error` into the event loop. Answers from etcd and the platform went through the same code.

**Fix.** Beast is never shown more than 16 KiB at once, so no field can be longer. The bytes between chunks are counted too, and a
trailer no longer adds to the headers.

**Tests.** `HttpLimits.HoldForATrailerAndForAChunksLine`, for requests and answers in seven sizes of read, threw before the fix.
`RequestLimits.*` failed. The HTTP fuzzer had inputs of 2,048 bytes at most, so it now stretches them past each limit, and the
WebSocket fuzzer cuts its input into reads. The script and its control exit 0.

**Not done.** A `catch` around every protocol would also hide a handler that threw halfway through a change, such as a replica
whose disk failed.
