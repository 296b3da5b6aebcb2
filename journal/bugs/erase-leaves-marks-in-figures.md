# `erase` left a student's marks in the figures

**State:** fixed

**Cost:** a studio reads the figures once more for each erasure. Students who were erased earlier keep their marks until they are erased again

**Found by** an independent tester (a model), on the real programs, and in 0.5.0 too. Four erased students and one other still made the five that a teacher's figures need.

**Cause.** An edge makes a mark of the student's id alone, but the command named the student with their issuer. The tests of each side used their own numbers.

**Fix.** The command also names the id alone. Changing the edge would have left the stored marks, and counted their students twice. Erasing a student of another issuer drops the marks of one with the same id, which can only hold figures back.

A note that an edge still held at the erasure can count towards the five before its mark is dropped. Five students have then really watched. A first form of the test met that, in 7 of 10 runs.

**Test.** `test_an_erased_student_leaves_no_mark_in_the_figures` in `tests/library/test_viewings.py`.
