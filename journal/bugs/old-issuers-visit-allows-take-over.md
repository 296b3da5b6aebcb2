# A visit under an old issuer allowed a take-over

**State:** fixed
**Cost:** visits from before the upgrade name no issuer, so a teacher opens the old course again

An independent tester (a model) found it. After a change of platform, another teacher with the same number was offered the first one's course.

**Cause.** A visit was filed under the number alone.

**Fix.** It names its issuer, and counts under no other.

**Test.** `test_a_visit_under_another_issuer_allows_no_take_over` in `tests/library/test_studio.py`. It fails on 0.5.0.
