# Full writes between nodes

Figures are microseconds of processor time for a viewer-second, from `benchmarks/video/run.py` with 3,000 viewers.

## The problem

One round of three [missed 0.6 of nginx](a-cheaper-night.md#three-rounds-against-nginx). In a profile, `sendto` was 30 of the stream servers' 90, and 8 of that lay between TCP's queue and its transmission, where BBR sets its timers.
`ss` showed why. Each delivery was one write of somewhat over 64 KiB, so it left as a full packet and a remnant, and the mean packet held 49 KB.

## The design

While a server composes a shipment, its link writes 128,000 bytes at a time, and the rest at the end. That fills two of the kernel's large packets at any usual MTU.
Nothing waits beyond the shipment, and the messages are the same. A network card, and a link without TLS, were not timed.
