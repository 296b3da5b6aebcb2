# TTML's ruby readings became part of the sentence

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A Japanese word was stored twice, as plain text.

**Cause.** The reader did not know `tts:ruby`.

**Fix.** It writes WebVTT's `<ruby>` and `<rt>`, also where a style gives the attribute. An MP4 has the reading in brackets.

**Test.** `StoredCaptions.ARubyReadingIsNoPartOfTheSentence`, which failed without the fix.

The script and its control exit 0.
