# A flood of HTTP requests stopped the viewers of an edge or a stream server

**State:** fixed

**Cost:** Speed, not measured: a second epoll set for each loop, a turn of the loop before an HTTP client's first read, and a few system calls for each accepted connection. An edge answers 503 beyond 8 MiB of waiting requests.

Found by an independent tester (a model). The scripts are `request-flood-stops-viewers` and `admin-flood-stops-streams`. 1,000
connections posting large launches, or 9,000 showing bad tokens at an admin port, made the node lose its links and reset all 50
viewers.

**Cause.** Requests waited in the same queues as the links between nodes: the poller's round, and Asio's queue for those that
socket threads handed over. The second had no bound. Each request also parsed unverified claims twice.

**Fix.** Accepted HTTP connections have a poller and a queue of reads of their own until they become a viewer's link. Requests and
answers cross between threads as errands. Both get a bounded time in each turn, which counts as greeting and not as lasting load.
Claims are now parsed after the signature has held, and for the log only when a line is written.

**Tests.** `Flood.OfRequestsKeepsNoLinkWaiting`, with and without socket threads, saw a link's message wait behind all 200
requests before the fix. `FloodOfSocketThreads.IsRefusedWhileTheirHomeHasTooManyRequestsWaiting` failed too. Both scripts exited 0
with the queues alone, before the claims were changed.

With the later fixes in place, each script and its control exited 0.
