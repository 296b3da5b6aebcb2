# A place that 0.7.0 had forgotten can come back after the upgrade

**State:** open

**Cost:** a left place is offered again, and can push out a real one

An independent tester (a model) kept one of five replicas down under 0.7.0, while a student continued 17 times or more. It returned at the upgrade, and brought back a place that had been left. A save from before the upgrade that is repeated after it does the same, and so does a backup of 0.7.0. With 12 it is harmless.

**Cause,** by reading. 0.7.0 kept only 16 marks of left places, and had this bug itself. A converted record gets no floor for those that it had dropped.

**Fix.** None tried. The tester suggests a floor at the oldest mark's time when all 16 are in use, which must spare places that only another replica has. Until then, the store should be whole before it is upgraded.

**Test.** None in this repository.
