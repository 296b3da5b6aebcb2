# A newcomer who acts three times in 32 ms is refused for slots

**State:** open
**Cost:** One refusal

Seed 1402757 found it at 338fd5d5, on two stream servers of ten slots. It reports "the cluster did not heal", as any refusal of a newcomer does.

The faults ended at 36 s, and all four newcomers were served by 52.5 s. At 54.77 s one changed to double speed and sought twice,
all within 32 ms, and got `no_slot` 43 ms later. Their next action, 0.6 s after that, was served in 46 ms. No frame or position was wrong.

**Cause.** Not proved. Probably the overtaken requests still held slots at double speed, beside the streams that two earlier seeks had left.
The servers' slots were not traced. [Seed 1202537](seed-1202537.md) had the same symptom on servers of the same size.

**Test.** None.
