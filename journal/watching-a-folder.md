# Who watches a large media folder

## The problem

By reading the code, each node looked at 1,000 descriptions a second, and at all of them twice after any upload or edit. With 1,000 nodes on one shared folder of
12,000 lectures, that is a million looks a second and 24 million for each change. Each node also walked its whole catalogue twice a second.

| Option | Verdict |
|---|---|
| A log of changes, as in a bucket | Copies and 0.4.0's commands would not keep it, so the listings would stay |
| List less often while nothing changes | A small cluster would see a copied description much later |
| **Three edges in each zone list, and the rest hear the editions that they find** | Nodes pass editions on already, so it needs no new message or file |

A node that relies on others reads the folder's names at each change, and so finds new lectures by itself. It lists in full a hundred times less often, and at once when
a lecture has gone, or when it has heard 250 editions, as the cluster keeps only 500. With no director, or with under 2,500 lectures, every node lists as before.

By arithmetic, that cluster in three zones now makes 19,000 looks a second, and 216,000 for a change, beside 1,000 readings of the names. A removal still costs every node two listings.
A unit test counts the listings. It was not run on a file server, or with real nodes.

A bucket stays as it was. Its log costs each node one request in 2 s, whatever the library's size, and its hourly listing comes to 0.7 MB/s for 1,000 nodes.

## Taken out again

It gave [wrong answers](bugs/fourth-edge-misses-copied-releases.md): what three edges find in their folder says nothing of when another machine's copy changes.
Every node lists again, at the cost in the first paragraph. A cluster of that size should use a bucket.
