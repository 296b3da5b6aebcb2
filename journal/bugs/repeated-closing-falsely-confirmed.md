# A repeated closing was confirmed without asking any edge

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. Hiding a lecture answered `confirmed: false`, and the same request again `true`, while an edge that was cut off served it.

**Cause.** The studio asked the edges only if this very edit had closed something.

**Fix.** As on the command line, any edit that can close waits for the lecture's last closing.

**Test.** `test_a_repeated_closing_is_no_more_confirmed_than_the_first` in `tests/library/test_own_library.py`.
