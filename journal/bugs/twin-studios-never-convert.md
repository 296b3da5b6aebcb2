# Two studios with one name took each other's job for ever

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Each began the conversion some 60 times in 70 s.

**Cause.** Any other claim under a studio's own name was taken for its dead predecessor's.

**Fix.** Only a claim that was there at its start can be. Any other must be silent for 15 s.

**Test.** `test_a_studio_leaves_a_job_to_its_living_twin` in `tests/library/test_studio.py`.
