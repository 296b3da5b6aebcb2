# The search missed words at apostrophes

**State:** fixed

**Cost:** none

An independent tester (a model) found it. "Ohm" missed "Ohm's", and "énergie" missed "l'énergie".

**Cause.** The apostrophe was dropped, which joined its neighbours.

**Fix.** Such a word is indexed whole and by its parts.

**Test.** `CaptionIndexTest.FindsWordsAtApostrophesAndAcrossRubyReadings`.
