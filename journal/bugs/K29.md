# K29: a start waits behind a failure's handshakes at a busy proxy

**State:** open

**Cost:** none

`Proxy.ViewersSurviveAKilledEdge` found it, with a start of 697 ms behind HAProxy on one core.

**Cause.** A victim's new connection is two TLS handshakes, and a start during the failover waits behind them all. With the players, the proxy and the cluster on one core of a busy machine, the test failed in five runs of five behind HAProxy. Starts took 0.6 to 1.4 s, and in one run recoveries took 3.8 s. The 60 viewers opened 184 to 306 connections where about 120 would do, probably because players that wait ask further edges. In the one run that was measured, the core was 91% busy in the second of the failover, in equal parts for the players, the proxy and the edges. One run on two cores passed, as did one behind nginx on one.

So the test is right, and shows a limit of the product. It needs two cores.

**Fix.** [Standbys](../standbys.md) were the attempt, and spare victims the handshake once they exist. In a viewing's first seconds they do not, and making them at once would double the handshakes of every rush.
An edge cannot put a start first, as the proxy learns who is asking only after the handshake. Connections from the proxy to the edges that are opened ahead of need would save one of the two handshakes.

**Test.** `KnownBug.AStartWaitsBehindTheHandshakesOfAFailuresVictims` is expected to fail. It is a stand-in: the simulator has no proxy, so handshakes take 15 ms each, in turn. It allows only that late start: the victims recover in time and keep their places. With 5 victims in place of 60 the start is on time. The real test cannot be marked so, as a faster core passes it.

**Not traced.** K29 also named one failure each of the audit's `devices` and `restless`, [before 3915fcf](../two-players.md). Their records are gone.
