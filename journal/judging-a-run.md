# A run on separate machines judges itself

## The problem

Stalls were matched to violations by eye, and the first reading of one run was wrong, because the probe on an edge's machine
listened in one direction only ([release-night.md](release-night.md)). That probe was Python with one TCP connection a path. It took 5 cores at
full size, and one connection rarely meets a loss that some of a path's hundred viewers do. Reports also kept only 10,000 violations.

## The probe

| Option | Verdict |
|---|---|
| More TCP connections a path | They show a loss as viewers feel it, but the cost rises with the chance of seeing it, and acknowledgements double the packets. Not built |
| **Numbered datagrams, pooled by machine** | Every loss is seen, and not only those whose repair fails. An edge's machine has about 900 datagrams a second each way. The price is a model: we add TCP's 200 ms to a spell of losses |

79 probes on one machine's loopback interface, with the paths of 32 edges, 24 players' hosts and 23 others, sent 75,000 datagrams
a second and used 0.85 cores in all. Tunnels would add their own cost. A hypervisor stops virtual cores one at a time, so each core has its own timer.

## Whose stall is it?

The probe reads processor time and packets ten times a second. Three signs speak against Convoy, and each errs towards failing the run.

- Busy processors. Stolen time does not count as busy.
- A burst. After any stall the backlog is a burst too, so only the second that ends 200 ms into the stall counts. It is summed from its
  start, so that the backlog of an earlier, shorter stall only makes up for its own gap.
- More packets than in any calm second. That needs no knowledge of the machine's limit. It misses a machine that sits at its limit
  all through a run and stalls only now and then.

A silence of 3 s is a failure, and failures excuse violations. We first meant to test those for blame too, but a planned cut in a herd
comes with a burst. So whoever merges says how many machines they failed, and any other number gives no result.

`tests/shipping/verdict_test.sh` plants three stalls of 600 ms in one run: of an edge alone, of a machine after a burst, and of a machine by
itself. Only the third explains anything.

That test once found the second stall explained. A machine that stops reads its last packets only when it wakes, so a burst in its last 100 ms was left out.
The reading that spans a stall's start now counts.
