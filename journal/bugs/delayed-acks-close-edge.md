# Acknowledgements that came 100 ms late closed an idle edge at eight viewers

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). Twenty of thirty students were refused.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). Any acknowledgement 45 ms past twice the least round trip was a queue.

**Fix.** The same. A transit is compared with that link's own earlier ones.

**Test.** `OthersTrouble.LateAcknowledgementsCloseNoEdge`. It failed before the fix. The script and its control exit 0.

The test first passed on the old code, as the simulated delay had also raised the least round trip. It now spares control messages, as a real stack does.
