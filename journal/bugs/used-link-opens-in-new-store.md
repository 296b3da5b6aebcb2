# A used link opened in a new store

**State:** fixed
**Cost:** links that were handed out before `found` or `accept-loss` are refused, used or not, also in a cluster's first store. Those commands take up to a second longer

Found by a reader, and shown by an independent tester (both models). The store was lost while the edge that had opened the link was down. After `positions found`, another edge opened it again.

**Cause.** Only `restore` set the cut-off for links. Until then the lack of a record stood for "never used".

**Fix.** Every command that accepts a loss sets it: `found`, `accept-loss` and `replace --accept-loss`. Nothing can tell a first store from a successor, so `found` always does. `links` warns when the time is moved back.
If such a command is killed between its two steps, the cut-off is not set. If the second step fails, the message says which command finishes it.

**Test.** `SignIns.AStoreThatIsNewOrHasLostItsDisksShutsEarlierLinksWithNoRestore`.
