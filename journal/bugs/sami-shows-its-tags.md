# SAMI captions showed HTML tags as words, and lost their speaker

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Students read `H<sub>2</sub>O`, and only the first cue had its speaker.

**Cause.** The reader takes an unknown tag for the author's text. It knew too few tags, and no face with attributes. It did not look at a paragraph's id.

**Fix.** It knows those tags, and keeps each language's speaker until the next. Smaller differences from 0.7.0 that the tester saw are still open: MPL2's `\bold` shows its backslash, and these are refused by line: an LRC tag with a hyphen or letters outside ASCII, RealText's `begin="3s"`, SAMI's `Start=-1`, an ASS file that ends in Ctrl-Z, and an empty ASS cue that ends before it begins.

**Test.** `CaptionFormats.SamiShowsNoTagOfHtml` and `ASpeakerOfSamiStaysUntilTheNextOfThatLanguage`. Both fail without the fix.
