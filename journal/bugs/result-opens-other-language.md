# A Spanish result opened with English captions

**State:** fixed

**Cost:** none

Found by an independent tester (a model). So did the Spanish page, for a new student.

**Cause.** Only a choice in the menu ever named a language.

**Fix.** A result's link names its language, which the page gives to the player as `captions`. That is not remembered. A student who has not chosen gets the page's language, unless that is English, which also stands in for every language that the pages lack.

**Test.** `web/test/browser/screens.test.ts`, "captions are in the language of the search's result, or of the page".
