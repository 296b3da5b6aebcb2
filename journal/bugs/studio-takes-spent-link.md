# Without a quorum, a studio took a spent link

**State:** fixed
**Cost:** without a quorum a program's bare token gets 503 at a studio

An independent tester (a model) found it. The studio had itself refused that token before.

**Cause.** A failed read counted as "unused", and the studio did not remember what it was told.

**Fix.** "Unknown" is an answer of its own, and gives 503. The studio remembers spent links.

**Test.** `test_a_token_that_may_be_a_spent_link_waits_for_the_store` in `tests/library/test_studio.py`. It fails on 0.5.0.
