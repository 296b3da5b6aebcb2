# HAProxy did not take a launch to a second edge

**State:** fixed

**Cost:** Write the settings again, and reload HAProxy.

Found by an independent tester (a model). One of three edges lacked the platform's keys, and students whose launch reached it saw
its 503.

**Cause.** HAProxy sends a request again only if all of it had come before the first try. On a real link the body comes after the
headers.

**Fix.** `option http-buffer-request`. A launch of over 31 KiB is still tried only once.

**Tests.** `Proxy.ALaunchThatComesInPiecesPassesOverAnEdgeWithoutThePlatformsKeys` failed with HAProxy before the fix. The script
and its control exit 0.
