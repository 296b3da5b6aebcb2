# io_uring against epoll

## Problem

An edge makes one `send` call for each viewer's message. io_uring can submit a whole turn's sends in
one call, so it should win if system calls are what costs.

## Options

`experiments/io_uring_sends` is the bare sender with one submission a turn, registered sockets and
deferred completion work. Like the bare sender it reads nothing and queues nothing, so the gap
between those two is the most that this design could give the edge.

Viewers per core, with 2,000 viewers and 128-byte frames over loopback, on a 32-core AMD EPYC virtual
machine (`benchmarks/fanout/run.sh`, three runs):

| Sender | 1 frame a message | 5 frames a message |
|---|---|---|
| Bare `send` | 4,645–4,686 | 17,254–18,093 |
| io_uring | 4,901–5,181 | 17,610–18,909 |
| Convoy's event loop on epoll | 4,180–4,455 | 15,943–17,396 |

## Choice

epoll. io_uring gains 9% over `send` at the median with single frames, and with batches the ranges
overlap. A profile shows why: 90% of the time inside `sendto` is under `tcp_sendmsg`, which io_uring
runs as well, once for each socket.

For that gain, every write would need a buffer that lives until its completion, and TLS would have
to go through memory instead of straight to the socket.

Not tried: zero-copy sends, which do not apply over loopback, and a polling kernel thread, which
spends a second core.
