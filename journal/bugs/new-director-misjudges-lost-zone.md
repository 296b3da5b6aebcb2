# A director elected after a zone's loss leaves a third of the room unused

**State:** fixed
**Cost:** the record in etcd is rewritten when a room has changed by 5%, at most every 30 s

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger** Three zones have 60 slots each: north one large server, the others four of 15. North is killed, with the elected director.

**Expected** As many are admitted as before, less one node's worth: 105 of 120.

**Got** 72. The rest get `no_slot` for as long as north is away.

**Runs** 3 of 3. If the elected director stands elsewhere, 105 are admitted.

**Cause** (by reading) A new director has never heard the dead nodes' room. `most_admitted` (`roles/director/zone_levels.cpp`) gives each the survivors' mean, although etcd's record has their `capacity`. North then counts as 15 slots, so the survivors keep a reserve for a second zone.

**How ordinary** Zones with machines of different sizes, and one fault.

**Fix.** The record in etcd now holds each node's measured room. Its `capacity` would not do, as an edge usually has none, and a link may be the limit.

**Test.** `ZoneReserve.ANewDirectorKnowsHowLargeTheLostZoneWas`.
