# A newcomer who acts three times in 32 ms is refused for slots

**State:** open
**Cost:** One refusal

Seed 1402757 found it at 338fd5d5, on two stream servers of ten slots. It reports "the cluster did not heal", as any refusal of a newcomer does.

The faults ended at 36 s, and all four newcomers were served by 52.5 s. At 54.77 s one changed to double speed and sought twice,
all within 32 ms, and got `no_slot` 43 ms later. Their next action, 0.6 s after that, was served in 46 ms. No frame or position was wrong.

**Cause.** Traced with seed 1412100, which shows the same three actions, as this seed now passes. The server had at most 5.75 of its 9 slots taken, and was never asked: the edge refused by its own count.
`SourcePool::ask` adds each request to that count, and `close_tap` takes nothing off. So overtaken requests hold their slots until the server's next delivery.

**Left to try.** Give the slots back in `close_tap`. No fix has been tried.

**Test.** `KnownBug.OvertakenRequestsHoldTheirSlotsUntilTheServerAnswers` is expected to fail.
