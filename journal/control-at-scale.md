# The control link and the store's batches at 1,000 nodes

`build/members_bench` runs the real directors and members of 200 edges and 800 stream servers in virtual time, with no sockets or encryption.
It also runs one edge's store client, for its part of 1,000,000 viewers and 4,000 starts a second on seven shards.

## In the order in which they would give way

| | Grew with | Now |
|---|---|---|
| 1. A write that could not wait took along the gathered saves of every shard | Starts × shards | It takes its own shard's. Each replica gets 1,914 batches a second, where it got 6,480 |
| 2. Each member copied and compared its memory at every beat | Nodes × (nodes + editions) | Only when something may have changed |
| 3. Each edge chose its stream servers anew whenever any edge turned heavy or light | Edges × edges × servers | Only when the members change |
| 4. The director searched the roster for each unready node, and for each report of an empty library | Nodes × nodes | Once a tick |

The store comes first because it would cost saves: [10,000 batches a second](gathered-saves.md#the-limit-before-gathering) took half of a replica's network thread.
The second and third are spread over the nodes, and matter where those share machines.

Cores, for all nodes together. The variants ran side by side on a crowded machine, so only large differences count. Each was started three times, and where two figures stand, one run gave none within its minute.

| Mended | Idle, with a large library | Full, with changing marks | No stream server is ready |
|---|---|---|---|
| Nothing | 0.51, 0.58 | 0.73, 0.79 | 0.60, 0.61 |
| 2 alone | 0.03, 0.04, 0.04 | 0.31, 0.33, 0.40 | 0.13, 0.13, 0.13 |
| 3 alone | 0.61, 0.55 | 0.80, 0.70 | 0.63, 0.63 |
| 4 alone | 0.51, 0.47 | 0.76, 0.78 | 0.50, 0.56 |
| **All** | 0.02, 0.04, 0.04 | 0.17, 0.25, 0.21 | 0.05, 0.05, 0.07 |

The third shows only once the second is out of the way. The search in `note_condition`, which reading had singled out, was worth about 0.01 cores.

## Left as it is

| | Why |
|---|---|
| A take-over sends 18 MB | It takes 2 to 4 s of processor time over all 1,000 nodes. The directors have about 15% of the whole model's profile |
| Whole maps to stream servers | They never got any |
| The director counts its members for each greeting | A million steps, once |
| Each edge calls each replica's roll twice a second | 400 small messages a second at a replica |
| `hurry()` ends the gathering of every shard | It is called only when a viewer begins to wait for a save that was already gathered. The model leaves it out |

Next in line is each change of the map going to every edge: 1.7 MB a second from the director when full.
