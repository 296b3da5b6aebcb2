# `convoy drain` emptied the last edge that could serve

**State:** fixed
**Cost:** a drain that is refused takes 3 s to say so

An independent tester (a model) found it. The only other edge reached no stream server, so every newcomer was refused after the drain.

**Cause.** The check for a peer ignored what the peer reports of itself.

**Fix.** The peer must report no obstacle. A node that has just started may not have reported that it is ready, so the command tries for 3 s.

**Test.** `Membership.AnUnreadyEdgeIsNoRefugeAndCannotTakeOverFromTheLastReadyOne`. It failed with the fix taken out.

The script and its control exit 0.
