# Expired links kept an edge from giving a lost one back

**State:** fixed
**Cost:** an edge looks through its used links, at most 100,000, once a second

Found by an independent tester (a model). A long-lived link was opened, and then 2,000 short ones, which expired while the store was lost. 45 s after the restore, another edge opened the first again.

**Cause.** [An edge samples its links](K26-spent-link-opens-after-restore.md), mostly the latest. It dropped expired ones only from the front, and a sample that hit one was wasted.

**Fix.** It drops all expired links before it samples.

**Test.** `UsedLinksTest.ExpiredLinksDoNotHideOneThatTheStoreHasLost`.
