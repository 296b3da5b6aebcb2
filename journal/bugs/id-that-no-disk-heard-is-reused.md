# After a restore, a token for a lost lecture opened another course's

**State:** fixed

**Cost:** no lecture is added while neither an edge, a stream server nor etcd can keep its id, unless a command finds a node's `data` folder or has `--not-restored`

An independent tester (a model) found it. The edge and the stream server were down while a studio published. After a restore the id was given out again.

**Cause.** Only the director had heard the id, and it has no disk.

**Fix.** The director answers a writer only once etcd has the id. A writer whom nobody answers does not use it.

**Left.** The id is lost if etcd loses its data as well before any edge or stream server has returned.

**Tests.** `OwnLibraryTest.AnIdThatNoDiskOfTheClusterKeepsIsNotUsed`, and the director's test in [the first node's bug](first-node-up-reopens-hidden-lecture.md).
