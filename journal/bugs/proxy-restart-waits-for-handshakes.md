# After a proxy's restart, viewers wait for their handshakes

**State:** open

**Cost:** time. The last of 1,200 viewers played 5.6 s after HAProxy was back

[The runs with HAProxy](../dialling.md#haproxy) showed it, and list the five changes that brought it down from 14.9 s.

**Why no change of ours can end it.** A restart ends every connection, standbys too. Each cost the proxy 4 to 6 ms, so 1,200 take its two cores 2.4 to 3.6 s at the least, and the time grows with the crowd.
Up to 2.5 s more are the players' back-off. That part could be shorter, but eager players were what kept the proxy from ever recovering.

**The fall in admissions did not come back.** One run had seen them halve in the 4 s after 8 s of overload, with the proxy half idle.
We offered HAProxy 2,000 newcomers a second for 30 s, three times, with `benchmarks/failover/proxy.py` made to count every 2 s. From the sixth second on its core was 98 to 100% busy in every count.
It admitted 74 to 130, 99 to 182 and 109 to 195 a second, with no trend. So the first run's cause stays unknown.

**Test.** `KnownBug.ViewersWaitForTheirHandshakesAfterAProxysRestart` is expected to fail. It is a stand-in, in which the edges behind a slow proxy restart.
Late recoveries are all that it allows: everybody plays 10 s later, and then continues from their place.
