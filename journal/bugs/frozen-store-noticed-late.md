# `convoy status` could show no trouble 10 s after a store froze

**State:** fixed
**Cost:** one read of `changed` that gets no answer in 3 s makes that node report an outage until its next scan. The alert waits a minute

`test_a_slow_frozen_or_absent_store_refuses_cold_starts_and_spares_cached_streams` failed once, on two cores. In other runs the trouble showed after 6 to 9 s, before this round's last fixes and after them.

**Cause.** A node's patience of 200 ms began when its first attempt ended. So it waited out two silences of 3 s or more, after up to 2 s until its next scan. The one failure was not repeated, so this is its likely cause, not a proven one.

**Fix.** The read of `changed`, which the next scan repeats anyway, is not tried again after a silence. Other requests still are.

**Test.** `SilentStoreTest.OneRequestThatTimesOutShowsTheOutage`, which failed without the fix.
