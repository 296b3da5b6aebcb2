# A click on a card took over 500 ms to the first picture

**State:** fixed
**Cost:** such a start has a smaller cushion

An independent tester (a model) found it. Behind nginx at a round trip of 40 ms, four starts of seven were late.

**Cause.** A start spends what is left of its time on the cushion. It counted from when the lecture had loaded, and not from the click.

**Fix.** The element passes on when Play was asked for. The script's starts now take 438 to 454 ms.

**Test.** The second in `web/test/browser/catalogue.test.ts`, which failed before the fix. The script and its control exit 0.
