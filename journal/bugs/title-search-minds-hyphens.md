# The title search missed "E-mail" for "email"

**State:** fixed

**Cost:** none

An independent tester (a model) found it. It also missed "U.S.A." for "usa".

**Cause.** Punctuation became a space.

**Fix.** A word that punctuation divides is also searched in one piece.

**Test.** `LectureSiteTest.SearchIgnoresCaseAccentsFormOrderAndBlanks`.
