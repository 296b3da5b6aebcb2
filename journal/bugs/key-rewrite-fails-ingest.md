# An ingest failed while the bucket's key was being rewritten

**State:** fixed
**Cost:** a process keeps its key after the file is deleted

An independent tester (a model) found it. The file was empty for half a second, and the ingest failed after its whole conversion.

**Cause.** The file was read for each request, and a failure to read it was final.

**Fix.** The last key stands in. A refusal is repeated while the file is unreadable, or holds another key than the one last accepted. The file may also hold a session token.

**Test.** `test_a_command_outlasts_the_rewriting_of_its_key` and `test_a_temporary_key_is_renewed_when_it_has_expired` in `tests/library/test_bucket.py`.
