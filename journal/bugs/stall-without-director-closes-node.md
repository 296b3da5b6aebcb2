# With no director, room that a node gives up at a stall does not come back

**State:** fixed

**Cost:** if a full cluster has no director for over 10 s after a node's stall, that node's newcomers can take its part of the reserve for a zone, as in 0.5.0

Found by an independent tester (a model). Three zones were full with 60 viewers, the director died, and each stream server in turn stalled for 4 s. The empty cluster then admitted 50.

**Cause.** [The fix for a returning zone](returning-zone-gives-reserve-away.md) takes a stalled node's last load off its level, and only a director restores that.

**Fix.** The forfeit runs out after 10 s, which is well past an election. Only a director can add up the zones' loads, so without one a node must guess whether its old viewers still play elsewhere.
Guessing that they always do refuses students for good. Guessing that they have gone harms nobody until a zone is lost too, and edges keep the reserve for a node either way.

**Test.** `ZoneReserve.WithNoDirectorWhatANodeGivesUpAtAStallComesBack` fails without the fix.
