# A piece of over 16 MiB was stored in a bucket, and could not be read back

**State:** fixed

**Cost:** none

An independent tester (a model) found it. A restarted studio said that the store does not answer, and made all pieces again.

**Cause.** Pieces may have 64 MiB, but the client dropped any answer of over 16 MiB, and took that for silence.

**Fix.** One limit of 128 MiB holds for whatever is read whole, and the build checks the pieces' against it. A larger answer is reported as that, and not asked for again.

**Tests.** `test_an_object_of_over_16_mib_can_be_read`.
