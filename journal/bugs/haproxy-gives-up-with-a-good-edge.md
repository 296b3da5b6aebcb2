# HAProxy answered 503 while an edge was well

**State:** fixed

**Cost:** An edge that fails one connection gets no pages until its next health check, within a second or so.

Found by an independent tester (a model). With two of three edges killed, 3 or 4 of 30 students got 503.

**Cause.** A retry avoids only the last server, so one request could meet dead edges four times.

**Fix.** The first failed connection marks an edge down, and there are as many retries as edges.

**Tests.** `Proxy.ACrowdGetsItsPagesFromTheOneEdgeThatIsLeft` fails against 3915fcf with HAProxy.

**Scripts.** `haproxy-gives-up-with-a-good-edge` exits 0, and its control 0.
