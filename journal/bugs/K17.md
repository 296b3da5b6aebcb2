# K17: a link or a core that halves costs everyone on it the rate

**State:** open

**Cost:** none

Found by the overload benchmark. It takes seconds to settle, and a lone edge keeps as few as a third of its viewers.

**Cause.** A node waits 1 to 2.25 s before it sheds, so that a hiccup costs nobody their place. The frames are late meanwhile.

**Fix.** None tried.

**Test.** `KnownBug.AHalvedLinkOrCoreCostsThoseWhoStayTheRate` is expected to fail.
