# A network that delays packets is sent more of them

**State:** open

**Cost:** about a quarter more packets, on networks that are already behind

[A night on separate machines](../a-night-on-few-machines.md) showed it. Viewers got 6.5 to 6.9 messages a second in the rush, where a smaller cluster on one machine gave 5.2.

**Cause.** Two delays of 50 ms within 40 s make a path rough, and a rough path gets five frames a message at most. That leaves room for a Wi-Fi outage. But where the delays come from a queue
that has too many packets already, it lengthens the queue. In that rush, 52 to 76% of the paths between edges and generators had two delays of over 60 ms in a span of 40 s.

On the emulator, holding each link for 100 ms every second raised the packets of mostly lone viewers by 26%, at `cf60423a`. A class that was merging gained only 2% when three links in five were held so, but 18% from a round trip of 10 ms.
These are one run each, with about 1,000 viewers. They do not show how many of the night's stalls the added packets caused.

**A cure that lost.** An edge could tell a shared queue from a viewer's own link, as many of its viewers are late at the same moments, and take such delays off their reports, as it does [its own](own-stalls-mark-paths-rough.md).
But those viewers then have less room for the next delay. Behind replayed stalls, an edge that took no path for rough [sent 3 to 8% fewer packets, and broke the rate 13 to 58% more often](../twelve-frames.md#long-messages-behind-shared-delays).

**Test.** None fails in CI. `convoy net rtt=10,hold=100/1 -- convoy bench …` prints the packets, to compare with `clean`.
