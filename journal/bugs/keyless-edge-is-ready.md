# An edge with no platform keys called good tokens bad

**State:** fixed

**Cost:** Protocol: status 503, the reason `no_keys`, and a WebSocket that closes with 1013 and no `error`.

Found by an independent tester (a model). An edge that restarted while the platform was away answered good tokens with 401.

**Cause.** Keys that were never fetched looked like an empty set.

**Fix.** Such an edge answers 503, closes a WebSocket without an error, and reports the trouble. It stays ready on purpose: if all
edges restarted during the platform's outage, a proxy would otherwise have none for students who hold a launch's token.

**Tests.** `CoursePlatform.IsAwayAsAnEdgeStartsAndNoTokenIsCalledBad` fails against 3915fcf.

**Scripts.** `keyless-edge-is-ready` exits 0, and its control 0.
