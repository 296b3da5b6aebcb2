# No alert fired for a proxy that had been dead since the edges started

**State:** fixed
**Cost:** an edge that cannot reach `proxy.url` pages until its first request, and then raises a ticket

An independent tester (a model) found it. Restarting the edges behind a dead proxy cleared `ConvoyProxyFails`.

**Cause.** An edge left its metric out until the proxy had answered once, in case it merely had no way to the public address.

**Fix.** It gives 0 unless requests have come to it, as `convoy status` already reasoned. If they have, it cannot know, and `ConvoyProxyUnwatched` says so.

**Tests.** `Proxy.AnEdgeThatStartsAfterItsDeathMeasuresThat`, and `tests/shipping/alerts_test.yml`.
