# An edge's own stalls marked its viewers' paths as rough

**State:** partly fixed
**Cost:** a loss within 4 s of an edge's own delay counts only by what it adds to that

An independent tester (a model) found that messages rose by 60% on an edge that was short of time, and that 41,000 viewers were still collapsed two minutes after arrivals had ended.

**Cause.** A frame is stamped with the time at which it was due, so a player reports the edge's lateness as its path's. Two such reports made the path rough for 40 s, and a rough path gets shorter messages.

**Fix.** The edge keeps its own delays (`OwnDelays`), and takes them off what a player reports. Brakes still follow the whole delay, as the rate needs that.

**Still open.** A player that moves takes its memory of two losses along, and the next edge cannot know whose they were. The run with 41,000 viewers was not repeated.

**Tests.** `OwnDelays.*` and `OwnStalls.DoNotMakeAnEdgeSendMoreMessages`.
