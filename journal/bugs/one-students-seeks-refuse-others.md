# One student who floods seeks has everybody else's starts and seeks refused

**State:** fixed

**Cost:** A student who keeps seeking faster than a sixteenth of the edge's link can carry is refused some seeks, even on an idle edge. Screens on one account have one share between them

Found by an independent tester (a model). On an edge of 30 Mbit/s one student sought nine times a second, and 21 of 30 starts and seeks by others were refused.

**Cause.** All lead-ins went into one debt, and whoever found it full was refused. So it went to whoever asked most often.

**Fix.** Each student has a bounded [share](../burst-shares.md) of the link for bursts, which outlasts their connections.

**Test.** `SharingALink.OneWhoFloodsSeeksIsTheOnlyOneRefused` and `ANewConnectionBringsNoNewShare` fail without the fix. `OnesOwnSeeksDoNotHoldUpARecovery` guards against the fix itself.
