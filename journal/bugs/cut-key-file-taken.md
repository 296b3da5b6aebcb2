# A key file that was cut inside a secret replaced the good keys

**State:** fixed

**Cost:** A hand-written last line that looks like a generated key, has under 64 digits and no line end is refused, with a message.

Found by an independent tester (a model). Every student got `bad_signature`, and the log did not name the file.

**Cause.** Any secret of 32 characters was taken.

**Fix.** A file that ends inside a generated secret is refused. A running node also refuses one in which a known key has only the
start of its secret. A new key that is cut and followed by a line end is still taken, since it looks like a short secret.

**Tests.** `Tokens.OutlastAKeyFileThatIsCutInsideASecret` failed before the fix.

**Scripts.** `cut-key-file-taken` exits 2, and its control 2.

It stops before its trigger: it expects a list from an empty library, which now gives 503. A copy that asks for `/v1/map` instead
exits 0, and so does its control.
