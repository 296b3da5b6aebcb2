# The distant players

## The problem

Behind a 40 ms round trip with 0.5% loss each way, players on separate machines had 1.2 to 1.9 rate violations a viewer-hour. The emulator
had shown 0.04 to 0.14. Its rows had every viewer lossy and on one lecture, where nearly all streams are steered and send one to three frames a message.

We gave the profile to a fifth of the connections, and put half of 4,000 viewers alone on a lecture and half in one crowd. That gave 0.5 at 40 ms and 1.1 at 42 ms.
The violations were of two kinds:

- **A repair is lost too.** A thin stream has one packet in flight while TCP recovers, so only a timeout finds the second loss. The delay is 440 ms or more.
- **One loss on a slow stream that sends five frames a message.** The next message reveals it after 200 ms, and the repair comes about 270 ms late, where 265 are covered.
  This probably explains why 2 ms more round trip doubled the rate.

## The designs

To get enough events, each ran for 100 s at three times the loss: 18 lossy viewer-hours, one run each, 128-byte frames.
All but the timeouts are in `experiments/beats_after_batches`.

| Design | Violations | Edges' processor seconds |
|---|---|---|
| As it was | 55 | 41 |
| One lossy viewer gets the whole stream steered gently | 52 | 45 |
| Beats every 100 ms for lossy viewers, after 50 ms of silence, or after 30 ms with slow streams held to four frames | 38, 53 | 48, 43 |
| A beat 80 ms after each of their batches | 39 | 47 |
| A beat 5 ms after it, with slow streams held to four frames | 27 | 54, on a noisy machine |
| A least timeout of 80 ms | 3 | 50, on a noisy machine |
| **A least timeout of 50 ms**, set for the whole test network | 0 | 40 |

Our first guess was the vote, since lossy viewers are under a quarter of a stream. Gentler steering covers 360 ms, which is less than two timeouts.
Our second was that a packet behind each batch would reveal both losses early. It reveals only the first, as the window is then one packet, and beats get lost too.

We chose 60 ms, to stay clear of a delayed acknowledgement's 40. On a lossless 2 ms path it resent 1 packet in 2.2 million, and 200 ms resent 2. It costs no streams and no writes.

| At 42 ms and 0.5% loss, 43 lossy viewer-hours | Violations |
|---|---|
| 200 ms | 47 |
| 200 ms, with slow streams held to four frames | 36 |
| 50 ms, and 60 ms | 0, and 0 |
| 60 ms with the new admission, another seed, and seven cores in place of four. It sent 80% more packets | 2 |

Real-sized frames on `wifi` are unchanged, with 23 violations against 21 in 23 viewer-hours. Outages cause those.

## What is not shown

- [We left this option out once](rate-budget.md), because it needs Linux 6.15 and Debian 12 has 6.1. There the route's `rto_min` does the same: 2 violations in 10 lossy
  viewer-hours at three times the loss, on a noisy machine. With neither, the old figures stand, as no design that needs neither was worth its writes.
- Receivers that delay acknowledgements for longer than 60 ms may get a needless copy of a message's last packet. The emulator has only Linux receivers.
- Eight more runs, on three or four cores, met spells in which the hypervisor took some of the machine's time. They had from 8 to 15,000 violations, and in most of them edges refused
  or shed viewers, so they say little of the timeout. One had 4 violations in the 37 lossy viewer-hours before its spell.
