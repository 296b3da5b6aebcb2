# A restore reused an id while half of the cluster was silent

**State:** fixed, but for a limit: an id that only the director has heard is lost with it, unless its command left a note in a node's `data` folder
**Cost:** a link or a token that named the lost lecture opened another lecture

Found by an independent tester (a model). It froze all edges and stream servers, ingested a lecture, put an earlier backup of the library in place, and ingested another. Both got the id 100001.
The same happened with only the director frozen.

**Cause.** [The writer's word](restore-reuses-id-that-no-node-saw.md) did not reach those who answered the next writer. The director was never told. And after waiting for a silent director, a writer rested for 5 s, and told nobody, though the others had just answered it.
A command left notes in the `data` folders in both cases, but those are read only when a node starts, or when none answers.

**Fix.** If no edge or stream server answers, the writer tells the director, which passes it on when they return. It tells nobody only if nobody answered it the last time.

**Tests.** `test_only_the_director_answers_and_keeps_an_id` and `test_the_director_is_silent_and_the_others_keep_an_id` in `tests/library/test_own_library.py`, which failed without the fix.
