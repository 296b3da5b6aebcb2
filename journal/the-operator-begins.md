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

## The library

| Question | Answer | Why not otherwise |
|---|---|---|
| What shows that a folder was begun? | It has `lectures/`, or an identity | An identity alone would refuse the empty libraries that earlier releases of `convoy up` made |
| Does a bucket need the word? | No | One that is missing answers with an error. And `lectures copy` must find it unnamed, to give it the folder's identity |
| What does a command do that hears no node and finds no disk? | It refuses, unless told `--not-restored` | It cannot know which ids are taken |
| How is an old library named? | As a restore into a new identity, in which nodes keep their closings | Taking it for another library would drop them, and the next old backup would open what was hidden |

An unnamed library that `restored` is given may be the cluster's from before its name, or another. It is taken for the first. If that is wrong, some lectures are hidden and named, and none is opened.

## Descent

A description has a `lineage`: one edition, and every closing since. It has been through a closing that is in the list, or not above its first entry.
One from an earlier release has none, and goes by its number. Its first edit begins the list at that number, so nothing is migrated. When `restored` hides a lecture it begins the list anew, as that shuts out everybody.

The first plan kept one closing for each lecture in the nodes, as before. That fails in the usual order of a restore: a node reads the edited backup as it starts, and its higher closing replaces the true one before anybody compares them.
So nodes keep a set, and a description must have been through all of it.
