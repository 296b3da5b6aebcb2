# HAProxy spent a launch's retries on two edges that answered 503

**State:** fixed
**Cost:** write the settings again, and reload HAProxy. While an edge is down, the others may share the pages unevenly

An independent tester (a model) found it. Two of three edges lacked the platform's keys, and 12 to 16 of 200 launches ended with 503.

**Cause.** A retry avoids only the edge that failed last, and other requests move the round robin on. [An earlier fix](haproxy-gives-up-with-a-good-edge.md) left out edges that refuse connections, but not those that answer.

**Fix.** Each request has its own counter, which starts at random and rises whenever HAProxy chooses a server. `balance hash` with `map-based sdbm` turns it into the next server of the list. With five mock servers on HAProxy 2.6, each request went through them in order, with no wait between tries.

Marking an edge down after a 503 was not tried: one poster that no edge can read would mark them all.

**Left.** By reading, an edge that goes down or comes back during a request shifts the list, and so does a counter that passes 255, which takes over 128 edges. That request may then ask one edge twice and miss another.

**Test.** `Proxy.LaunchesAtOncePassOverTwoEdgesWithoutThePlatformsKeys`, which failed with HAProxy without the fix.
