# A restore published an upload that its teacher had cancelled

**State:** fixed

**Cost:** nodes remember up to 10,000 cancellations, and a `DELETE` waits up to 2 s for them. Nodes of 0.7.0 ignore the new field

An independent tester (a model) found it. A backup held a whole upload, which its teacher then deleted as the wrong file. After the restore students played it.

**Cause.** The cancellation was only in the library.

**Fix.** The studio tells the cluster a mark of the upload, as it tells a new id, and the sweep repeats that until some disk has it. An upload whose mark is known becomes a hidden lecture, with a finding. It is not deleted, as the restore may be meant to bring it back.

Hiding every upload of an earlier generation was turned down: studios convert before the operator can begin the next.

**Left.** A cancellation is lost if no director, edge or stream server can be reached between it and the loss of the library.

**Tests.** `test_a_restore_publishes_no_upload_that_was_cancelled` fails without the fix.
