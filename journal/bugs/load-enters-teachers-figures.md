# `convoy load` entered teachers' figures

**State:** fixed
**Cost:** a new optional claim in tokens

An independent tester (a model) found it. Twenty made-up students also lifted the threshold of five, and so uncovered a real one.

**Cause.** Nothing told an edge that they were made up.

**Fix.** Their tokens say `made_up`. They still report what they saw, so the load on an edge stays much the same. With an empty `--student-prefix` they stand for the real students, and count.

**Test.** `ViewingLogTest.AMadeUpStudentIsInNoFigure`, and the replayed trace in `tests/library/test_viewings.py`.
