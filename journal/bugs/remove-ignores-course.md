# `lectures remove ID --course A` deleted the lecture from every course

**State:** fixed
**Cost:** a script that passed such an option now fails

An independent tester (a model) found it. The command exited 0, and course B lost the lecture too.

**Cause.** The listing's options fall through to every subcommand, and nothing looked at them there.

**Fix.** `--course` and `--search` are refused with any subcommand that has no such option of its own, and `--json` with
`export`. `remove` points to `edit --remove-course`.

**Test.** `test_an_option_of_the_listing_is_refused_by_other_commands` in `tests/library/test_bucket.py`, which fails with
the program of 3915fcf. The script and its control exit 0.

`keys` and `positions` also fall through, but their shared options only say where the keys or settings are. An option that
merely qualifies another, such as `--time-zone` with no `--release`, is still accepted.
