# Victims whose handshakes wait for full cores take too many streams

**State:** open
**Cost:** With 85% of the slots in use, some waited 12 s

An independent tester (a model) found it with [the audit](../audit-checked.md), in `tls-cuts` and `zone-cut`, where the nodes and 800 players shared two cores.

In `tls-cuts`, four edges failed 12 s apart. The victims of the last came to the three others over 2.8 s, in place of about 0.6 s. Their 72 streams became 96, and the slots ran out.
Victims were told `no_slot` at least 64 times, and the last went on after 11.8 s. A start 1.3 s after another of the failures took 857 ms.

**Cause.** By inference. Handshakes run at a lower priority than the players beside them. A victim whose handshake waits dials further edges, which adds handshakes, and companions that arrive apart get a stream each.
With five cores to itself, the same scenario and seed kept every promise, and so did 0.6.0. It is a case of [a failure on nearly full processors](shared-machine-greets-with-too-many-threads.md).

**Test.** None. `taskset -c 0,1 tests/audit/audit.py tls-cuts --scale 0.2 --seed 41207` showed it in its one run.
