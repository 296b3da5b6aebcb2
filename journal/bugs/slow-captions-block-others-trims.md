# One course's caption file held up every other course's trims

**State:** fixed
**Cost:** as many caption files are converted at once as there are courses that send one

An independent tester (a model) found it. A trim took 58 s beside another course's odd file.

**Cause.** One lock covered all courses' captions and posters.

**Fix.** Each course has its own for captions. Posters, which are made of one picture of Convoy's own, have another.

**Test.** `test_a_slow_caption_file_holds_up_no_other_course`, which failed without the fix.

The script and its control exit 0.
