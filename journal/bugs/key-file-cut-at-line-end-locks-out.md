# A key file that was cut at a line's end locked every student out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A copy of `token.keys` lacked its last line, the students' only key. Edges took it, and closed every connection.

**Cause.** Only a shortened secret counted as a cut.

**Fix.** A running node also ignores a file that has lost the last key for students or for operators, which no command does. A cut that leaves an older key cannot be told from an earlier file.

**Test.** `Tokens.OutlastAKeyFileThatHasLostItsLastLine`, which failed without the fix.

The script and its control exit 0.
