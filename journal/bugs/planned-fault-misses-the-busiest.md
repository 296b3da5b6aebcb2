# A planned fault missed the busiest node of a host that had many

**State:** fixed

**Cost:** a measured run could kill a lighter node than it claimed to

In [a rehearsal on separate machines](../a-night-on-half-idle-networks.md#the-rehearsal), the stream server that was killed had 44 streams. It stood on a nearly idle machine, while some of the other machine's 100 servers reached 96.

**Cause.** Each host had 2 s to ask its nodes for their loads, one after another, and the choice was then made among those that had been stored. We infer that the busy host was late, as nothing recorded what was compared.

**Fix.** A host begins a second sooner for every ten nodes. Its log says how many loads were compared, and the highest.

**Test.** `hosts_test.sh` gives one host 60 nodes that each take 50 ms to answer. Without the fix, the other host's idle node was chosen.
