# The only student on a slow edge is refused at two seeks a second

**State:** open

**Cost:** none beyond that of [the share](one-students-seeks-refuse-others.md)

Found by an independent tester (a model). On an idle edge of 30 Mbit/s, 3 of 8 seeks through a 720p photograph were refused. 0.5.0 admitted all.

**Cause.** By reading: a student pays off their bursts with a sixteenth of the link, however idle that is.

**Why it stays.** Without the share one student can stall or lock out the others, which is worse. Lending an idle link needs a change to how the room counts unbooked bytes ([burst-shares.md](../burst-shares.md)). No fix was tried.
