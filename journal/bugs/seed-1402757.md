# A newcomer who acts three times in 32 ms is refused for slots

**State:** fixed

**Cost:** none

Seed 1402757 found it at 338fd5d5, on two stream servers of ten slots. It reports "the cluster did not heal", as any refusal of a newcomer does.

The faults ended at 36 s, and all four newcomers were served by 52.5 s. At 54.77 s one changed to double speed and sought twice,
all within 32 ms, and got `no_slot` 43 ms later. Their next action, 0.6 s after that, was served in 46 ms. No frame or position was wrong.

**Cause.** Traced with seed 1412100, which shows the same three actions, as this seed now passes. The server had at most 5.75 of its 9 slots taken, and was never asked: the edge refused by its own count.
`SourcePool::ask` added each request to that count, and `close_tap` took nothing off. So overtaken requests held their slots until the server's next delivery.

**Fix.** `close_tap` takes off what `ask` added, unless a delivery has replaced the count since. The server applies closes before opens, and has the last word anyway.

**Test.** `Admitting.OvertakenRequestsGiveTheirSlotsBackAtOnce` fails without the fix.
