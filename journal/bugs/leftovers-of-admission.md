# Three small leftovers of admission

**State:** open

**Cost:** none

Found by reading. None breaks a promise, and no fix was built.

| What shows | Why it stays | Test |
|---|---|---|
| Stream servers return one after another, and viewers who were let go wait up to 5 s more | Those who are refused for slots ask again at times that are spread out, so that they make no storm. In the test the last played 2 s after the last server was back | `KnownBug.ViewersWhoWaitForServersThatReturnInTurnLoseOnlyTime` allows 6 s |
| An edge with no viewers needs up to 6 s to notice that it is cut off from its stream servers | Its links sleep between roll calls, which is what lets [1,000 nodes idle](../sleeping-links.md). A first viewer wakes them | `SleepingLinks.BothEndsGiveUpOnASilentOneInTheEnd` |
| The reserve for a zone is too small while a node has restarted with no director, or a retired one is not forgotten | Only a director can add up the zones. A node that has heard none keeps the reserve for a node alone, as [guessing more refuses students for good](stall-without-director-closes-node.md). A retired node looks like one that will return, until `convoy forget` | `ZoneLevels.AZoneThatIsDrainedSpendsTheReserve`. The restart has none |
