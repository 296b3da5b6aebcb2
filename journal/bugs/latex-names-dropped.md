# Captions lost LaTeX commands that begin with r

**State:** fixed
**Cost:** in a file with no other styling, `{\rsign}` now stays as text

An independent tester (a model) found it. It came back with [a fix](font-names-shown-as-text.md), and 3915fcf had it too.

**Cause.** `\r` and any word passed for a style's name, but for a short list of LaTeX.

**Fix.** A name in small letters is a style only if the file has an order that can be nothing else. In such a file, LaTeX that the list lacks is still dropped.

**Test.** `CaptionsTest.ANameInSmallLettersIsAStyleOnlyInAFileThatHasStyling`, which failed without the fix.

The script and its control exit 0.
