# Only the operator founds a store or begins a library

## The problem

An empty folder is either new, or stands where a volume is not mounted. Nodes took it for new, and [lost acknowledged saves](bugs/missing-disks-found-new-store.md).
[K4](bugs/K4-edge-takes-retired-machines-store.md) had shown that no rule of the nodes can tell the two apart. That proves only that they must not guess.

## The store

| Option | Verdict |
|---|---|
| A setting such as `store.found = true` | It stays in the config, and is still there when the volume is missing |
| A mark in etcd | The store needs no etcd, and on one machine the mark is lost with the volume |
| The command writes the layout, then vouches for every member, and may be run again | A second run cannot tell its own half-made store from an old one that has lost most disks, and would accept that loss |
| The command gives a word that lapses after 2 s, and the replicas found as they did | Chosen |

The replicas keep their checks: all are new, have one config, and are spread over the zones. The word names the run of the command, and the founder reports on which word it acted.
So the command goes on only with a store that it made itself. An interrupted one is finished by `accept-loss`, whose name says what it may do.

A wrong guess: that the name of the store was all that needed a word. A shard whose members had never served also vouched for itself, which let one shard of several start empty.
That now needs the word too, unless the shard is being added and has no keys yet.

In simulations the word is given for good at each start, unless a test says otherwise. So no seed's draws or timing moved.
