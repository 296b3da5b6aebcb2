# A search found a word on both sides of a full stop

**State:** fixed
**Cost:** none

An independent tester (a model) found 中国 in 其中。国家. Also, `email` did not find `e-mail`, nor `1000` `1,000`.

**Cause.** All punctuation became a space, and spaces do not divide a word in such a script.

**Fix.** Punctuation is a term of its own, which no query has. A hyphen beside a letter, or a separator of thousands, joins instead: the index gets the parts and the whole, and a query takes either.
Looking only for the whole would have lost "well known" for `well-known`. The transcript's box and the search of titles had the first fault too.

**Test.** `CaptionIndexTest.PunctuationDividesSuchAWord` and `ACompoundIsFoundWithOrWithoutItsPunctuation`, and `matches.test.ts`.
