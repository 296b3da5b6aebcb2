# Zones and the national night on separate machines

## The questions that one machine left

1. **Does release night outlast the cut of its largest zone, at real distances?** On 32 cores the emulator of delays carries about 18,000 viewers
   ([zones on one machine](zones-on-one-machine.md)), a fifth of the night. All nodes there also share one kernel and one pool of cores, so a lost zone gives its processors to the others.
2. **Does `national` pass?** 90,000 viewers and their players keep 17 of 32 cores busy at the peak, so 300,000 need about 58.
3. **How few machines can answer those?** A tunnel's thread once took 0.37 of a core for 1,000 viewers, but viewers now get fewer messages.
   A rehearsal on 16 machines measures that again, and the two runs are sized from it with tunnels and generators half idle.
