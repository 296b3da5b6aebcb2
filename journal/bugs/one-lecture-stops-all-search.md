# Indexing one lecture stopped every search on its edge

**State:** fixed

**Cost:** the indexer runs at niceness 10, not 19. A large track is read once for each turn

An independent tester (a model) found it. Five caption files of 4 MB, whose words all differ, made another course's search wait 20 s.

**Cause.** All of a lecture's rows were written under the lock that searches take, by a thread of the lowest priority. Other lectures also waited to be indexed.

**Fix.** Rows are written and deleted in batches of 128 KiB, and a waiting search gets the lock before the next batch. The indexer has the searches' priority, since they wait for it.
After 1 MiB a lecture goes back into the queue, further behind each time. It counts as unread until it is whole. A batch is at least one stretch of twelve cues, which the limit on a cue's size bounds.

A private database for each batch of lectures would need no lock at all, but could grow to one open file and one query for each lecture. It was not built.

**Test.** `CaptionIndexTest.NoCourseWaitsForTheWholeOfAnothersLargeCaptions` shows the turns. The wait for the lock was timed on the real programs only.
