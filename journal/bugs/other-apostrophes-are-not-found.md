# A search for `O'Brien` missed `O´Brien`

**State:** fixed
**Cost:** none

Found by an independent tester (a model).

**Cause.** Only the straight and the closing mark counted as apostrophes.

**Fix.** So do the opening mark, both accents and the letter, in the edges' search and the transcript's box.

**Tests.** `CaptionIndexTest.WhatPeopleTypeForAnApostropheIsOne`, and its twin in `matches.test.ts`.
