# Two tests of the studio gave up waiting for a conversion

**State:** open
**Cost:** none

One whole run of the checks at b530689b found it, with a bucket. `test_a_studio_leaves_a_job_to_its_living_twin` and the next test each waited 90 s for an upload to be converted. Alone, both then passed three runs of three.

**Cause.** Not traced, as the studio's log was not kept. Conversions give way to other work, and that step's cores were busy. A conversion that is stuck is not ruled out, and their bounds had just changed.

**Test.** Those two, which show it only by chance.
