# After a restore, a hidden lecture played if an outdated node started first

**State:** fixed

**Cost:** with no director, uploads wait unless every edge and stream server answers, or 16 of them in a larger cluster. etcd holds up to 16 KB more

An independent tester (a model) found it. A stream server had missed a lecture and its closing. It started first, with the director and the studio, and the lecture's upload was published again, open and under its used id.

**Cause.** The director and the studio each took the first node's word for all that the cluster knew.

**Fix.** The director keeps the highest id and the latest 500 closings, removals and cancellations in etcd (`LibraryRecord`), and answers nobody until it has read them. etcd never says which library is the cluster's. A studio publishes only on a director's answer, or on that of every node that it asked.

**Left.** If no director ran at the closing either, or etcd has lost its data too, only the late nodes know. A command still goes by whichever nodes answer.

**Tests.** `EditionsTest.ADirectorKnowsIdsAndClosingsThoughOnlyANodeThatMissedThemStarts`. `test_a_studio_publishes_nothing_on_the_word_of_some_nodes_alone` fails without the fix.
