# The bar pushed its last buttons out of sight

**State:** fixed

**Cost:** none

Found by an independent tester (a model). In a captioned lecture of over an hour, a picture of 560 to 680 px had no Full screen.

**Cause.** The bar gave way only under 560 px, but needs over 700 at its fullest.

**Fix.** Buttons shrink at any width, and the volume's slider goes under 680 px.

**Test.** `web/test/browser/screens.test.ts`, "the fullest bar fits a player of any width".
