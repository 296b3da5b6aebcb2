# Release night on the fewest machines

## The questions that one machine cannot answer

1. **At how many packets a second does a machine's network begin to stall?** The last night had 4,400 viewers a machine, and its networks gave way while its processors had room.
   On one machine packets cross a loopback interface, which has no such limit. A rehearsal on nine machines raises the load steadily past that point: three edges, three generators,
   two machines of stream servers and one for the rest. The edges and generators have three, four and eight cores, to show whether more cores buy more packets.
2. **Does release night pass on separate machines, and with a tenth of 0.6.0's rate violations?** One machine has no stalls of that kind, and its nodes share one kernel.
   The night runs on the fewest machines that stay under half of the rehearsal's limit with the new code. The new code runs first and 0.6.0 second, on the same machines and the same trace.

The seeds are fixed here, before any run: 9811 for the rehearsal, and 9812 for the night. The night lasts 860 s, with TLS.
The busiest stream server is killed at 600 s, the busiest replica at 620 s, and the busiest edge is frozen at 640 s.

The first rehearsal did not reach the limit, and showed that a tunnel joins the packets for one peer. So a second, with seed 9813, asks **whether the limit depends on the number of peers**:
one edge is raised to 14,000 viewers from eight generators, on ten machines.
