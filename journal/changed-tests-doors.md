# Tests that changed when the defaults were closed

| Old | New | Why |
|---|---|---|
| Browser tests, `tests/library` and `sign_in_test.cpp` opened any token as a link, or used a link's as a bearer | They make the right kind | A link is a token of its own kind |
| `KnownBugOfSignIns.AnEdgeThatReachesNoReplica…`, `OneReplicasWordClosesASpentLinksConnection`, `AnEdgeAsksAboutALinkUntilTheStoreAnswers` | `ALinkOnlySignsInAndNothingElseDoesWithOrWithoutTheStore` | The first request is now refused, with no store |
| `AfterARestoreANewLinkOpensWhateverItsDate`: a link with no `iat` opens | It is refused. One that is 30 days old still opens after a restore into the same store | A link needs an `iat` |
| `TheEdgeThatOpenedALinkKeepsItSpent…` asked the other edge for the list of lectures | It awaits the 30 records in the store, and each exchange at the other edge must fail. With no store, the first edge answers 503 | The list refuses every link now, and would prove nothing |
| Both `K26` scripts of `tests/open_bugs` | `ARestoreIntoANewStoreShutsEarlierLinks…` | Mended |
| `test_a_token_that_may_be_a_spent_link_waits_for_the_store`: 503 | 401 | A studio needs no store to refuse a link |
| `LastCalls.*` | `Expiry.*` | The class is gone |
| `KnownBug.InAStoreOf031…`, and two that use such a store with no issuer | The first expects a refusal. The others name `none` | The operator is asked |
| `latest-student.test.ts`: two tests of what a page of 0.5.0 reads | A cookie of 0.6.0 is still read, and a Sign out empties the storage | The second mark is gone |
| `maintainer_test.sh`: the library is 755 | 750 | Other users get no rights |
| `systemd_guest.sh` used Debian's etcd, and saw it wait | It uses `convoy-etcd` with two members missing | The package has its own. Not run since the change |
| Rigs with a config of their own | They set `etcd.allow_open`, `deployments` or `tls.allow_plain_text` | Refused otherwise |
