# Common SubRip styling showed as text

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures. The fix that keeps LaTeX in captions caused it.

**Cause.** The list of orders lacked some, and those that end a style by having no value.

**Fix.** It has them, but for `\alpha` and others that are also LaTeX.

**Test.** `CaptionsTest.OrdersThatEndAStyleOrNameOneAreDropped` failed before the fix. The script and its control exit 0.
