# A deaf edge kept a stopped viewer's last save for 4.5 s

**State:** fixed

The audit's `tls-cuts` showed it once. A save reached an edge 25 ms before that went deaf, and was still being gathered.

**Cause.** The edge reset only the viewers whom it fed. This one was told `no_quorum`, saved on the same connection again, and waited 2.5 s for an answer.

**Fix.** A deaf edge also resets those to whom it owes a save's answer. One that feeds nobody still cannot tell that it is deaf.

**Test.** `DeafEdge.SendsAwayAViewerWhoseLastSaveItHolds` fails without the fix. The audit was not run again.
