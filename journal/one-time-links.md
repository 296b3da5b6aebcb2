# Links that open once, and sign-ins that end

## The problem

A `/#token=` link stayed in the browser's history, and signed in whoever opened it. An operator could void a token only by
retiring its key, which closed no connection. And in Chromium, Back could give the next student the last one's page.

The limits: no start may wait for another read of the store, nothing may poll for each viewer, launches must work with no quorum and no cookies,
and a token that a page gives to its own player must work as before.

## Who is at the browser

Three earlier fixes compared a page's token with the tab's `sessionStorage`. With real launches from another site, in Chromium with its
back-forward cache on, that storage was an old copy on every page that was reached by Back, and stayed so through reloads and Forward.
On 0.4.0 the last student came back in 2 runs of 2 with a page between, and Forward gave the other course's token in 4 of 4.

| Option | Outcome |
|---|---|
| A cookie that holds the token | Not built. Edges answer any origin, and a frame may get none |
| A cookie for each tab | Not built. Its name would have to come from the same storage, and a platform that opens a new window for each launch leaves the last student's behind |
| A cookie that names the latest student, with tokens in `sessionStorage` | The first plan. The trace showed that it mends Back only: after Forward the old copy lacks the newer token |
| That cookie, and each entry's token in its `history.state` | **Chosen.** That state belongs to one entry, so no copy of it is old |

A frame that is denied the site's cookie sets a partitioned one. Where neither sticks, `localStorage` stands in. It ends with the browser's session, but Chromium keeps it when it restores
the last session, and the restored tab was signed in. No page can tell that from Back, so the catalogue has a Sign out button.
The cost is that one browser profile has one student at a time.

No page can erase another entry's state, or the storage of a tab that is at another site. So both hold the token encrypted, and the key is in that cookie,
which Sign out and the next student overwrite. Telling the edges in its place would need a record for each sign-in that ends, and a store with a quorum.

A launch hands its token over in `window.name`, which needs no storage. A frame's name belongs to its course page, so there it is a fragment
that a script sets and only a frame accepts. Reloading the launch's page with the token in its state was dropped untried, as a browser may post the launch again.

## Used links

| Option | Why not, or why |
|---|---|
| Only the catalogue refuses a second exchange | The token could still be copied from the history into any player |
| A kind of token that is only a link | Every existing link would break, or else stay as it was |
| Every edge holds all used links | A platform that links 400,000 students a day needs a log that edges follow, with holes and restores |
| The edge asks about a bare token while it serves it | **Chosen.** One read for each connection or request, in the batch with its other reads. Sealed tokens need none |

The exchange returns the same JWT with a seal, and not a new token. So its expiry, key and issuer stay what they were, and a link that was
forged with a leaked key dies with that key. The record was a set of attempts, and an attempt won if it found itself alone. There were never two winners, but two
that met at different edges within a round trip could both lose. It is now a race, below.

What remains: an edge that has not met a spent token serves it until a replica answers. The question
leaves before the read of the student's place, but may go to another shard.

The README's trial opens one link in two tabs. The second tab is refused, and asks the open pages. That gives nobody more than the first tab shows.

### Two openings together

| Option | Why not, or why |
|---|---|
| The highest number wins | One that found itself alone has been told that it won, and a higher one cannot know |
| The losers begin a second round | The same: an attempt that saw a rival cannot know that the rival saw it |
| Paxos, as for the first issuer | It needs a ballot that no other attempt has, and rivals fight where they could help each other |
| A race: each moves the leader on a step, and a lead of two wins | **Chosen.** It needs only entries that rise. An opening costs a second write |

An attempt acts only on a record that it has written and got back unchanged. Two quorums share a replica, so of any two such records one contains the other.
Take one in which A leads by two. A step that was decided on a smaller record leaves its attempt at least one behind A, and on any larger one A leads. So A stays the leader.

## Sign-outs

They are few, so they are one table that each edge reads once a second, and keeps on its disk. A read for each connection was the other option. It would have served
the student at each new edge for a moment, and throughout an outage. The table only grows, and edges write back what the store lacks, so
no restore or erasure takes from it.

A token with no `iat` cannot show that it is newer than a sign-out, and is refused. Its expiry tells nothing, as lifetimes differ.

## The dashboard's link

The link that `convoy up` printed held a week's token, and so did a standby director's link to the elected one. Directors have no client of the store.

| Option | Why not, or why |
|---|---|
| The browser notes the links that it has opened | The token could still be copied from the history into the form |
| A token that lasts minutes, exchanged for a longer one | It opens again within those minutes, and not at all after them |
| Directors remember used tokens | A restart, or the other director, forgets |
| One director remembers the one unused link, as a random code | **Chosen.** Forgetting it signs nobody in |

A standby's page opens the elected one's and posts it the token, so no address has one.

## What failed

- A link first cleared the cookie whenever it did not name its student, and told the other tabs. In Firefox, two tabs that opened one link together then failed to sign in.
  It now clears only another student's name, and open pages read the cookie once a second.
- A link that waited out an outage signed its student in over one who had come meanwhile. It now gives way.
