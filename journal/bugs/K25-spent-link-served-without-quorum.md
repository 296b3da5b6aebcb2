# Without a quorum, an edge played on for a spent link

**State:** fixed
**Cost:** a site that signs its own links must add the claim `link`

An independent tester (a model) found it. A second one showed that it needs no outage: with a healthy store, another edge answered a spent link's first request with a hidden lecture's captions.

**Cause.** Any token could be a link. So an edge had to serve a token that it had never seen while it asked the store, or else stop every page's own player in an outage.

**Fix.** [A link is a token of its own kind](../closed-by-default.md), which only `/v1/sign-in` takes. The look-ups of edges and studios are gone.

**Test.** `SignIns.ALinkOnlySignsInAndNothingElseDoesWithOrWithoutTheStore`.
