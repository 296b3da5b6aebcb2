# `erase` exited 0 although another shard had no copy of the erasure

**State:** fixed
**Cost:** while another shard is down, `erase` takes 20 s and exits with 2. The positions are erased at once, as before

Found by a model that read the code, and reproduced by a test. With another shard down, `erase` printed a note and exited 0. A script took that for done, and a restore after the loss of her shard would have brought the student back.

**Cause.** Each copy got one try of a second, and its failure changed only the message.

**Fix.** The copies are written like every other write of a command: until they succeed, or the command gives up.

**Test.** `Restoring.AnotherShardsOutageStopsNoErasureButFailsTheCommandIfItLasts`.
