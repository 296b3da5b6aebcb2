# A bucket's damaged log delayed a studio's start

**State:** fixed
**Cost:** none

`test_an_object_that_the_store_cannot_give_costs_one_lecture_at_most` found it, in one run of three: the studio was not ready in 90 s.

**Cause, by reading.** Checking [whose library it is](../the-clusters-library.md) read the log once more, which takes 30 s if the store cannot give it. The check is skipped until the cluster knows its library.

**Fix.** It reads the `identity` object, and the log only if there is none.
