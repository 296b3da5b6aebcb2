# A file name that is not UTF-8 gave a garbled title

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Letters were missing, with no warning.

**Cause.** `title_for` skips what is not UTF-8.

**Fix.** A warning names the cause and `--title`. A list also finds a file whose accents are composed otherwise.

**Test.** `IngestTest.ATitleFromANameThatIsNotUtf8GivesAWarning` and `LectureListTest.AnAccentMayBeSpeltAsOneCharacterOrTwo`.
Both failed before the fix. The script and its control exit 0.
