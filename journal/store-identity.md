# A store's identity

## The problem

A shard was added, every disk was wiped, and the first shard was started again while the edges ran. 58 of 100 students could never
save. A store's name was a hash of its first addresses, so the new one was taken for the old, and edges taught it a layout whose second
shard no longer existed. In the simulated store 46 of 100 writes failed.

Three things were wrong: the name, who may teach a layout, and that an edge could never leave a store.

## The name

| Option | Verdict |
|---|---|
| A command that founds the store, or a name in the config | One more step for every first start, and after a disaster the old name would be copied |
| A hash of a random number from each founder | A founder that restarts midway gives two names |
| **The config's first node draws it, and the others learn it as a layout** | No agreement is needed, and old stores keep their names |

A random name has a danger that the hash lacked. If one shard loses all its disks and its config does not list the other shards, it
founds a second store beside the first. So members look for a missing one ten times a second, and the founder waits for three such rounds.
Shards that are down or cut off at that moment stay outside the new store, which is why the manual says to start survivors first.

## Who teaches

Only members and operators' commands send a layout to an empty node. A running spare brought the old layout back just as an edge did.

## Leaving a store

| An edge changes when | Verdict |
|---|---|
| Any node names another store | One old disk that returns would take edges back |
| Most of its seeds do | After a disaster the new store may be half of them or fewer |
| The other store serves anywhere, and its own does not | A surviving shard of the lost store would win during any restart of the new one |
| **The other has a quorum in every shard, and its own has not** | A store that has lost a shard never has that again |

These were compared on paper. `tests/roles/store/identity_test.cpp` has the cases.

## What is left

A tab that stays open through the disaster still holds a ticket of the lost store, which can outrank the new store's.
