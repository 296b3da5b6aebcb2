# A connection outlived its token for ever

**State:** fixed. The other caveats of the security page are judged below
**Cost:** a viewing is ended a day after its token expired, also in mid-lecture

Known from the manual. A student who had left a course could keep one connection, and play each lecture that was added later.

**Cause.** Only a key, a link or a sign-out could end a connection, so that no lecture would stop at an expiry.

**Fix.** The first gave every connection a day's grace. An independent tester (a model) then kept one that had asked for nothing, and started a lecture that was added after the expiry.
Now the grace is only for the viewing under way. The expiry is put on the monotonic clock as the connection opens, so a wall clock that jumps closes nobody's.

**Test.** `Expiry.*`, and `SignIns.AConnectionStartsNothingOnceItsTokenHasExpired` on a real edge.

## The other caveats

| Caveat | Under default settings |
|---|---|
| A download's link serves anybody for six hours | Downloads are off until a teacher allows them. The link ends with its token and at a sign-out, and whoever gives it away could give the file. Players and download managers send no header that could bind it |
| A viewer who leaves a multicast channel keeps its key | Multicast is off |
| `course = "label"` lets a teacher take another course's lectures | The default is the course's id |
| Whoever breaks into a node can issue tokens | It lets in only one who is in already. Edges must sign the tokens of launches, and every node has the secret that the store trusts |
| Nothing is encrypted on disk | Keys, the store, backups and the ledger are shut to other users, and now [originals and summaries](library-objects-are-world-readable.md) too. A key on the same disk would add nothing |
| A link that was never used still opens | That is what a link is for |
| A page on plain HTTP cannot encrypt its history's tokens | Browsers give it no cipher, and the network sees that token anyway |
| A sign-out misses tokens that a fast clock dated after it | Such a token has the claims of one that was issued later, which must work. A second sign-out catches it |
| A sign-out's table holds 4,096 students | The command refuses the next, and says to retire the key |
| An open etcd, restored tabs, spent links | [K34](K34-etcd-is-open.md), [K27](K27-restored-tabs-stay-signed-in.md), [K25](K25-spent-link-served-without-quorum.md) and [K26](K26-spent-link-opens-after-restore.md) |
