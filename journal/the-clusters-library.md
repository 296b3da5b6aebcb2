# Knowing the cluster's library

## The problem

Edges compared their library with the cluster's editions, but writers did not, and no edition said which library it was of. So a bare mount point passed for a new
library, a restored one for the current one, and a trial library for the cluster's. An independent tester (a model) showed ten bugs that came of it.

## Which library

| Design | Verdict |
|---|---|
| Each edition names its lecture's first recording | A node with a trial library would still serve it, and its generation would make all nodes forget their closings |
| Compare ids and recordings, with no new file | An old copy of a replaced lecture looks foreign |
| Name an old library at its next write | Its copies and backups would be foreign until the name reached them |
| **A random number, written before the first id. Every older library has the number 1** | No migration. Two old libraries cannot be told apart |

A bucket's log repeats the number. Nodes read the log anyway, and a 404 for `identity` that lagged would make a new bucket look like an old one.

The cluster's choice has a rank: read by some node, settled by a director, or put in another's place at some generation. The higher rank wins, and the director breaks a tie.
So after a restart of everything, a node that remembers beats one that has only read a folder. The highest id travels with it, and outlasts generations and libraries.

## How a writer asks

| Design | Verdict |
|---|---|
| A studio joins as a member | A new role in the map, and nothing for commands |
| The director's admin port | It needs a token, so a studio whose clock is wrong would stop. And nothing answers while no director is elected |
| **One question on a link between nodes, to the director, or else to edges and stream servers** | An edge that starts with no director asks the same one |

The checks are in `Storage`, so that no route can forget them. Every write to a folder makes a draft, and every draft reads the identity.

## A restore

| Design | Verdict |
|---|---|
| A studio refuses all work while any lecture is behind | One lecture that was deleted by hand, or one read that lags, would stop every teacher |
| **It skips the cluster's ids, and refuses to edit only what is behind** | |
| Name the lectures that open again | A warning keeps no exam closed |
| **Hide and name them, with an edition above the new generation, which is announced first** | The cluster does not know whom a closing shut out, so it shuts out all. An edge whose copy lacks the new description goes on refusing |

A deleted lecture comes back, since that is what an operator puts it back for.

## Closings are never forgotten

At first a generation made nodes forget every closing, so the command had to find each one first. It missed those of earlier generations, those past the last 500, and those that a bucket did not show yet.

| Design | Verdict |
|---|---|
| Remember the newest closing that was dropped, and warn of a backup from before it | It cannot say which lectures, and hiding all would be worse |
| Each edge keeps all closings on its own disk | Neither the command nor a new edge would know them |
| **One number for each lecture, which only rises, and travels with the editions** | What the command misses is refused, and not opened. It takes 11 bytes a lecture |

Deletions are left out, as putting a lecture back undoes them. The cost in time was not measured with many closings.

What this left is mended by [the operator's word and a check of descent](the-operator-begins.md).

Only the designs in bold were built.
