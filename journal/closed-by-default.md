# Closed by default

A review by a model showed six open doors on the real programs. Most had been called unfixable, as a node could not tell two cases apart. It can refuse, and ask.

## A link is a token of its own kind

Any token could be a link, so every edge asked the store about every bare token while it served it. The first request always got through.

| Option | Verdict |
|---|---|
| Wait for the store before any answer | Playback without a quorum is a promise |
| A second audience for links | The sealed link is the sign-in, so each reader would take both anyway |
| A claim, `link` | Chosen. A bare link is refused by its own bytes. The look-ups, their retries and a set of 100,000 names on each node are gone, and so is one read of the store for each connection |

Links of 0.6.0 have no claim, so a spent one is an ordinary token after the upgrade. Those of launches are known by `launched_by`, and refused. For the rest, the upgrade retires the key.

## The cut-off for links

Facts in the store only grow, and a time that a fast clock has set must be able to go back. So each order is an entry with the next number, and the highest number counts.
An exchange reads it from a quorum, so a link now needs two shards. Following it once a second, as with sign-outs, would have let a used link in for that second, and at an edge that had just started.

## Expiry

An edge counted a day's grace for each hour in which tokens expired, outside the code that knows what a connection is doing. Now the grant has its expiry on the monotonic clock, and one function decides.
A standby that named its lecture in time may still take the viewing over, or an edge's failure would end it.

## etcd

Clients could have issued their own certificates from the cluster secret, with no setting. But an old config would then pass `--check`, and its director would fail only after the restart. So the unit writes files, and a config without them is refused.
The unit has ports of its own, as Debian's etcd starts on the usual ones when it is installed. `convoy up` keeps an open etcd on loopback.

## HS256 by cjose

cjose ignores the two spare bits of a signature's last letter, so `Tokens.FailAfterAnyChangeOrCut` would fail for one token in sixteen. The canonical spelling is checked first.
