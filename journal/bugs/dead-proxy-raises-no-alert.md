# No alert fires for a proxy that has been dead since the edges started

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** nginx, with `convoy proxy`'s settings, dies. The edges then restart, one at a time. Prometheus scrapes every node, with the packaged rules.

**Expected.** `ConvoyProxyFails` pages, as no student can connect.

**Got.** It was pending, and the restarts cleared it. After 70 s of total outage no alert is even pending. Only `convoy status` shows trouble.

**Runs.** 3 of 3. In the control, with no restart, it fires.

**Cause.** `ProxyWatch::measure` in src/app/node/proxy_watch.cpp omits `convoy_reached_through_proxy` until the proxy has answered this process once. packaging/alerts.yml tests only `== 0`.

**How ordinary.** A reboot or power cut after which the proxy does not start. Or an operator who answers the page by restarting the edges, and sees it resolve.

**Test.** `tests/open_bugs/operator/dead-proxy-raises-no-alert`, which is expected to fail.
