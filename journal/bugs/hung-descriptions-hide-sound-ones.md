# 64 descriptions that hung cost every lecture after them

**State:** fixed
**Cost:** a scan takes 2 to 4 s more for each 64 that hang

An independent tester (a model) found it, in trying earlier fixes. An edge was ready, listed nothing and refused 136 sound lectures.

**Cause.** The hung reads held all the threads of a batch, and what no thread had begun counted as hung too.

**Fix.** Only a read that has begun can hang, and a new batch takes the rest. With 1,024 hung reads the folder counts as not answering, and the node is not ready.

**Test.** `CatalogueScannerTest.MoreHungDescriptionsThanThreadsHideNoSoundOne`.
