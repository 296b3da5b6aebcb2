# A key file that was cut inside a secret replaced the good keys

**State:** fixed

**Cost:** A hand-made key with an id of 8 hexadecimal digits and a secret of under 64 needs the line `# whole: ID` above it.

Found by an independent tester (a model). Every student got `bad_signature`, and the log did not name the file.

**Cause.** Any secret of 32 characters was taken.

**Fix.** A key that looks like a generated one, but for its length, is refused. A running node also refuses a file in which a known
key has only the start of its secret. The first fix still took a new key that was cut and followed by a line end.

**Tests.** `Tokens.OutlastAKeyFileThatIsCutInsideASecret` and `Tokens.AKeyThatIsCutShortIsRefusedThoughItsLineEnds` each failed before
their fix.

**Scripts.** `cut-key-file-taken` and its control exit 2, before the trigger: they expect a list from an empty folder, which
[must give 503](ready-on-empty-folder.md). An independent check (a model) found that to be the only reason. With `lectures/` made in
that folder, both exit 0.
