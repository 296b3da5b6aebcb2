# Three zones sometimes refuse a start just before they are full

**State:** open, and not traced

**Cost:** a refusal, with a time to retry of 1 to 3 s

An independent tester (a model) found it in the set-up of [another bug's script](streams-stay-away-from-idle-home.md). Three zones have 60 slots each, so 120 are open to newcomers.
Then 117 viewers start different lectures, 20 ms apart. The 116th or 117th was refused with `no_slot` in 5 of 17 runs at 8b048f88, 0 of 5 at a5fa133f, 1 of 5 at 5d30f335, and 2 of 12 with 0.6.0.
All ran on busy cores. So few runs do not show whether it has become more frequent.

**Cause.** Unknown. The servers may divide the last free slots by reports that are a moment old. That is a guess.

**Test.** None shows it.
