# The load generator's cost, and its own lag

All figures are from loopback on a shared AMD EPYC virtual machine with 32 cores. The generator had
cores of its own, but the load average was between 35 and 260, so take them as upper bounds.

## A timer does not show overload

The first measure of lag was how late a 10 ms timer fired in each thread. Then 6,000 viewers on two
threads used 99% of both cores, and the timer's p99 was under 2 ms. The event loop serves timers
between batches of 1 ms, so the queue builds up in the sockets, where a timer never stands.

Each thread now also sends itself a message over loopback every 10 ms, which waits in the same queue
as the viewers' frames. The same 6,000 viewers, one run each:

| Threads | Busiest thread | Timer, p99 | Own message, p99 | Violations |
|---|---|---|---|---|
| 1 | 100% | 1.8 ms | 222 ms | 6,416, with the cluster unchanged |
| 2 | 100% | 1.8 ms | 49 ms | 0 |
| 4 | 50% | 2.1 ms | 1.4 ms | 0 |

The last row is the default of 1,500 viewers a thread.

## Cost

That trace is close to the worst case: 20 lectures at random positions, so nearly every stream is
steered and each frame comes in its own message. It costs 14 µs a frame, or about 2,900 viewers a core.
The cost is per message. The saturated single thread read several messages at once and paid 7.6 µs.

In a profile of the `rough` workload:

| Part | Share |
|---|---|
| Kernel | 59% |
| Player and message decoding | 11% |
| Event loop | 10% |
| All the checkers | 6% |
| Replay and alarms | 2% |

So the checkers judge every frame and every window, as sampling could save 6% at most. Three things
were built in from the start and never measured apart: one heap of alarms in place of polling each
player, four bytes for each buffered frame in place of the payload, and freeing idle players.

The guess that napping between batches would cut the cost did not hold near saturation (two threads,
three runs each). The 1 ms nap stays, to spare edges on the same machine the cost of waking the
generator.

| Nap | µs a frame |
|---|---|
| None | 14.3, 14.5, 14.6 |
| 1 ms | 13.8, 13.9, 15.0 |
| 4 ms | 13.6, 13.9, 14.3 |

## Counting streams across machines

Viewers in different parts share streams, so the parts' counts cannot be added. Each part saves the
first and last moment at which it saw each stream id, and the merge takes their union. That is exact,
and makes up most of a part's file.

## Traces

Reading 10.3 million rows (297 MB) takes 7.1 to 8.4 s and 430 MB. Over half of a first profile lay in
the row handler, which looks up the student. Before the student's last lecture moved into the same table
entry, it took 8.2 to 9.6 s. It happens once, before the run starts.

A test that different seeds give different traces failed: the random generator drops a seed's low
bits, so seeds 1 and 2 were the same. Seeds are now mixed first.

## Fuzzing

Twelve libFuzzer targets ran for 2 to 8 minutes each, under the address and undefined-behaviour
sanitizers. They found an abort inside Boost.URL on `http5:\x13`, and a lecture file whose `format` of
1e47 was converted to `int`. The `cluster` target edits a whole cluster's own messages in flight, so it
needs no seeds to reach deep states. But it managed only about 2,600 runs, against 37,000 for the edge
and hundreds of thousands for the plain parsers.
