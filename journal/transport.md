# The viewers' transport

## Problem

An edge sends one copy of each message to each viewer, so its cost is the cost of a WebSocket write.
The first plan was Beast's WebSocket stream over Asio's TLS stream. Two things spoke against it before
any measurement. Beast answers a malformed frame with its own close frame, and the protocol wants an
`error` message first. And it keeps buffers and an operation for each viewer's write.

## Options

All figures: `benchmarks/fanout/run.sh`, 2,000 viewers on 200 streams, 128-byte frames, loopback, a
32-core AMD EPYC virtual machine that ran eight rows at a time. Ranges are of three runs.

| Design | Viewers per core, 1 frame a message | 5 frames | 5 frames, TLS | KB per viewer | With TLS |
|---|---|---|---|---|---|
| A bare blocking `send` (the floor; not a server) | 4,645–4,686 | 17,254–18,093 | 11,027–11,936 | 1.5 | 14.3 |
| Beast's streams, `experiments/beast_websocket` | 3,831–4,151 | 14,193–14,784 | 9,254–9,879 | 5.7 | 77.2 |
| **Asio for readiness, own framing, OpenSSL on the socket** | 4,180–4,455 | 15,943–17,396 | 10,591–11,250 | 2.1 | 15.1 |

The Beast TLS figures are for `beast::ssl_stream`. The experiment now uses `asio::ssl::stream`, which
that wraps, because clang 16 finds the wrapper's teardown ambiguous.

## Choice

The third. A message is queued as a shared body and a few bytes of header. At the end of the turn
each link's queue is copied into one buffer that the loop owns, and written once. Reads use one
shared buffer too. The price is about 100 lines of framing, which are fuzzed, and tested against
RFC 6455's examples. Beast still parses HTTP.

It is 8–12% faster than Beast at the median and within a tenth of the floor, and it needs a fifth of
the memory with TLS. The speed alone would not have justified it.

## What we learned

- **The write path was the wrong suspect.** In a profile of the edge, 84–91% of the samples were in
  the kernel. No transport can win more than the rest. Writing less often won 3.6 times.
- **Left alone: a system call to wait again.** Asio's `async_wait` calls `epoll_ctl` after each read,
  which was 6% of a load generator's profile. Its `async_read_some` would try one more `recv`
  instead, and needs a buffer for each connection. An edge reads little.
- **Boost.URL 1.81 asserts on bad input.** The fuzzer aborted it with `http5:\x13`. That was a URL from
  a config, but request targets went through the same library, from anyone. It now only decodes
  percent signs and reads `host:port`.
- **cpp-jwt compares signatures with `==`**, whose time depends on the content. It signs our tokens, but
  they are verified with OpenSSL's HMAC and constant-time comparison.
