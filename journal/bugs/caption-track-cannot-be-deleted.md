# A caption track was stored under a language that the studio then refused

**State:** fixed
**Cost:** none

An independent tester (a model) found it. `en-US-posix` was listed as `en-US-u-va-posix`, which could not be deleted.

**Cause.** `checked_language` checked the tag that it was given, but not the canonical one that it returned.

**Fix.** It takes Unicode's extension, and returns only a tag that it would take.

**Test.** `Languages.TheFormInWhichOneIsStoredNamesItToo`, which failed without the fix.

The script and its control exit 0.
