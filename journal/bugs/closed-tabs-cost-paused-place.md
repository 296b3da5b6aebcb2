# Pages that were closed pushed a paused player out of its booking

**State:** fixed
**Cost:** none

Found by an independent tester (a model). After two page loads in another tab, a paused player hung up, and a full edge refused its resume. [The fix for many frames](grid-of-frames-blocks-play.md) brought it.

**Cause.** Other pages shared the two places of a page's own paused players, and never said that they had gone.

**Fix.** A page says when it goes. Other pages are counted apart, and it takes seven that are open. One that crashes still counts until this page is used again.

**Test.** `web/test/page-sockets.test.ts`.
