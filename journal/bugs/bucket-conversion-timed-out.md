# Two tests of the studio gave up waiting for a conversion

**State:** fixed
**Cost:** the checks take about two minutes longer

One whole run of the checks at b530689b found it, with a bucket. `test_a_studio_leaves_a_job_to_its_living_twin` and the next test each waited 90 s for an upload to be converted. Alone, both passed.

**Cause.** The order of the checks. Conversions give way to all other work, and the browsers' tests ran on the same cores. The first test's conversion needs about 15 core-seconds, and the next test's studio inherits it.
With a spinning process on each core, both tests fail. When those end midway, the conversion finishes at once. Our first guess, that it was stuck, was wrong.

**Fix.** The studios' tests are a step of their own, with nothing beside them. No limit changed.

**Test.** Those two.
