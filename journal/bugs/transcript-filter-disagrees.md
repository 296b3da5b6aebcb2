# The transcript's box disagreed with the course's search

**State:** fixed

**Cost:** the box no longer finds the middle of a word, or a beginning of under four letters

An independent tester (a model) found it. Two words in neighbouring cues, "strasse" for Straße and "lodz" for Łódź all gave "Nothing matches".

**Cause.** It looked for parts of words in single cues, and dropped only accents.

**Fix.** It has the edges' rules for words and passages. Browsers lack ICU's transliteration, so it maps the usual letters itself. A few rare ones, such as ŋ, must be typed as they are.

**Test.** `web/test/matches.test.ts` and `web/test/browser/searching.test.ts`.
