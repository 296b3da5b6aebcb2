# A stream server whose packets were held for over half a second was never named

**State:** fixed
**Cost:** for 10 s after a silence, a server's links that are awake do not go to sleep

An independent tester (a model) dropped one server's packets for 450 to 700 ms about every 3 s. It stayed `up`, and edges kept losing it and using it again.

**Cause.** The edges gave the server up at the first hold, and avoided it for 10 s. It watched only links that had streams, and idle links sleep. So it saw one hold in four, and its score faded between them.

**Fix.** After a silence the server keeps its links awake and watches them, with streams or without. Counting a silence as a failure would not do: two are needed within 10 s, and the second went unseen.

**Test.** `SickNodes.AStreamServerIsNamedThoughEachHoldTakesAllItsStreams`.
