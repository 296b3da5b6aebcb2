# One order for a lecture's edits

## The problem

Descriptions had no order, so a node guessed whether an answer of the store was old: from the last 16 random numbers in `edits`, from a log of closings,
and by believing any answer that lasted 17 scans. Nine bug files came of those guesses, and four stayed open. One had no cure inside the store: if the log lags
as well, a node gets the very answers of a store with no edit.

## The number

| Design | Verdict |
|---|---|
| Count 1, 2, 3 | After a restore that nobody announces, the next edit is 4 again, and nodes that hold 5 ignore it, although it may close the lecture. A damaged description, or an edit by 0.4.0, starts the count again |
| The clock alone | A slow clock goes back |
| **Above the last number, the generation and the clock, by a random step** | The conditional write makes the order. The clock only keeps numbers apart where the chain is broken. The low bits are the token by which a writer finds an edit whose answer was lost |

A description also carries the number of its last closing. So a node that cannot read the newest edition knows whether the one in hand will do.

0.4.0 drops fields that it does not know, but keeps `edits`. A description with no number that has a known number's token is placed just after it. That
fails after 16 such edits in a row. A node that had an earlier description then refuses the lecture, and says so, until a numbered edit or `lectures restored`. At first it kept to what it had, and so missed a closing. Format 3 would have stopped 0.4.0's commands, but its nodes too.

## A removal

It was three writes, and the first could not be taken back. Now it is one conditional write of an edition that says "removed". Leaving that in place for good would
have deleted more code, but 0.4.0 nodes take it for damage, and let streams run on. So the mark, the files and the description are cleared away afterwards. Another `remove` finishes that.

A folder's conditional write is a rename under `edits.lock`, as before. A removal there moves the lecture's folder.

## The cluster

| Design | Verdict |
|---|---|
| Every lecture's number in the map or the reports | 100,000 lectures at 25 bytes are 2.5 MB for each of 1,000 nodes |
| The command calls each edge | It tells nothing to an edge that starts later, and needs a way to every edge |
| Numbers in etcd | etcd holds only what can be rebuilt, and edges do not read it |
| **The last 500 changes and 500 closings, merged by maximum through the director** | At most 30 kB for a node that joins, then only news. A node confirms with one number. Every edge, stream server and director has a copy, so none needs to survive |

Two lists, because a bulk ingest would push the closings out of one. A node applies news after a scan and not before it. Otherwise taking a lecture out of one course would refuse it to the
others for as long as a read takes.

A bucket's log names the last 50 editions too, for commands and for nodes with no director. That makes each look at a full log about 6.7 kB, where it was 1.5 kB.
The sizes here are computed: nothing was run with 1,000 nodes.

Left: an edge that starts with a library more than 500 closings old can serve the older ones.
An edge that was down at a closing, and a node with another cluster's library, were left too, until [the library got an identity](the-clusters-library.md).

## A restore

| Design | Verdict |
|---|---|
| Believe an older answer that lasts | The guess that this replaces |
| Renumber every description | 100,000 writes, and as many reads on each node |
| Forget everything once, at a new generation | A copied folder gets `generation` before `lectures/`. A node would read the old newer edition again, and hold on to it |
| **Numbers below the generation have no order** | One write. Until its next edit, a lecture is whatever was read last |

## What the first version got wrong

An independent tester (a model) found these.

- A 404 with the mark of a removal put the lecture above the generation. So one read that lagged behind a restore kept it removed for good. After a restore, only a removal's own number is final in a bucket.
- `copy` kept the edition and dropped its token. Edges then ignored a closing by 0.4.0's command.
- Stream servers heeded closings, although they check no courses. With an old copy of the folder they cut off the viewers of the lecture's other courses.
  But heeding none let a replaced recording stream on from a server that could not read the new one. See below.
- A removal whose command found no director never reached an edge with an old copy. A node that sees one now passes it on.
  That still failed after a restore, as a folder's note of a removal did not say whether it came before or after it. The note now holds the removal's number.
- The command took a refused connection for a stopped edge, also on a loopback address that was another machine's. And it passed over edges that a new director had never heard of.

## A replacement

A stream server must tell a replacement from the other closings, without reading the new description.

| Design | Verdict |
|---|---|
| Heed every closing | The first version. It cuts off the viewers of other courses |
| A number for the last replacement | The recordings that a server keeps for a start without the store have no numbers, so their format would change. A replacement by 0.4.0 would never get one |
| **The edition names its recording** | One comparison, for descriptions and kept recordings alike. It adds 5 bytes to an edition between nodes, and 1.2 kB to a full log |

With every stream server's reads held back, a viewer got 75 more frames after the command returned, which were those already read ahead. The same check drops a
removed lecture from the kept recordings of a server that starts without the store.

A server also looked a lecture up twice, to check its recording and to open it, so a replacement in between gave a stream the other's frames. It now checks again after opening.

Left: the command waits for edges only. A stream server that hears no director and cannot read the change goes on with the streams that it has.

## An edit that was held up

A teacher gives up on a frozen studio, edits at another, and edits again. The first studio then wakes and makes its edit, which may open a lecture that was closed.

| Design | Verdict |
|---|---|
| Drop an edit whose connection has closed | The first version. A close can be lost or held up too, and a take-over never looked |
| The request names a hash of the fields that it saw | Releasing and hiding again gives the same hash |
| It names the edition | A studio's new copies are an edition too, so a teacher who allowed downloads and then trimmed would lose to them by chance |
| **It names the *revision*: the last edition that did not only bring copies** | One comparison, inside the conditional write. A take-over names a hash of its lectures' revisions, and each write checks its own |

The page reads the revision at the press, and not when it drew the form. It [compares the form's own field](bugs/open-editor-overwrites-colleagues-edit.md), so a colleague's earlier edit of another is no conflict. Every try at another studio names the same one.
If an answer was lost, the second try was told that the lecture had changed, which was true, and [no help](bugs/K18-retry-of-made-edit-conflicts.md).

Left: 0.4.0's command drops the revision, so two of its edits look alike.

## Conditions

0.4.0 tried `If-None-Match` when it added a lecture, and never tried `If-Match`. A command now tries both, and `If-Match` on a missing key, before its first conditional write: seven requests.
A store that checks a condition and then writes, with a gap between, would pass. Eight racing editors found no such gap in SeaweedFS 4.18.

Only the designs in bold were built.
