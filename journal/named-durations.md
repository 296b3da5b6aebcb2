# Counting named durations

**Problem.** Mending bugs kept adding timers, and the aim is fewer than 240.

    git grep -E 'constexpr Duration k' COMMIT -- src | wc -l

This gives 265 at 3915fcf, 293 at e8075461 and 332 at 14da61da. **The aim is missed.**

The count includes figures that follow from others, so deriving one does not lower it. Only deleting a name does.
Lines that have a number of their own are counted by `constexpr (Duration|auto) k\w+ *=.*[0-9](ms|s|min|h|us)\b`: 223, 249 and 284.

Few names are plain repeats: `kHungAfter` twice in `adapters/media`, and `kRetryPause` in the store's `follower.cpp` and `pull.cpp`.
The checkers repeat the promises' figures on purpose, to be independent of what they judge. So 240 needs whole mechanisms to go, which has not been tried.
