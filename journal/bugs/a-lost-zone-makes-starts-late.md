# With 50,000 viewers a zone's loss makes a few starts late, and one viewer had no frame for 5.4 s

**State:** open

**Cost:** Nine starts of up to 660 ms, and one viewer who waited beyond the promised 3 s, in four losses of a zone

Found by [one run](../national-on-one-machine.md#the-largest-of-three-zones-is-lost) of `national` at a scale of 0.25, at `5d30f335`, on a quiet host with cores to spare.
Eight of the starts came in the 10 s after the zone was killed or frozen, and one after the frozen zone's return. The viewer's frames stopped 2 s before a zone was isolated.

**Cause.** Not known, and the two may have different ones. The slowest opening of a connection took 558 ms.

**Fix.** None.

**Test.** None in the suite, as it takes 18 cores for nine minutes. We do not know whether it recurs:

```sh
scripts/own-network benchmarks/zones/run.sh kill,freeze,cut,isolate 0.25 --workload national --ramp 240 --round-trip 0 --seed 8421
```
