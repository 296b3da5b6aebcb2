# Fitting every check onto two cores

**Problem.** CI should finish within 90 minutes on two cores, so 180 CPU-minutes, without leaving
a check out. The first script compiled the tree three times (release, g++ with sanitizers, clang for
the fuzzers) and ran clang-tidy over it.

Every twentieth of the 274 source files was compiled each way, and the CPU time multiplied up. The
machine was heavily shared, and the sample had no command's file, which are among the slowest.

| Pass | CPU-minutes, estimated |
|---|---|
| Parsing alone | 14 |
| Release, g++ | 27 |
| Sanitizers, g++ `-O1` | 43 |
| Sanitizers, clang `-O1` | 35 |
| clang-tidy | 46 |

With the fuzzers' build and the tests themselves, that left no margin.

| Option | Outcome |
|---|---|
| Drop the costliest clang-tidy checks | No gain to speak of: the profile is flat, and the worst check took about 3 s on each of two large files |
| Precompiled headers | Not tried. clang-tidy cannot read g++'s, and they hide missing includes |
| Run the sanitized tests in the fuzzers' build, with tests and commands at `-O0` | Chosen. That whole build took 29 CPU-minutes, measured, in place of two builds |

The price is slower tests: the director's took 80 CPU-seconds there against 9 in a release build. So
the sanitized run scales its seeds to the cores, and the release run keeps thousands. It also leaves
out the end-to-end tests that judge promises on the clock. The same decisions run sanitized in the
simulation, in virtual time.

Measured afterwards on the whole tree, on a shared 32-core machine: clang-tidy took 38 CPU-minutes. The
release build with the unit tests and 6,400 seeds took 38, and the browser tests 2.4 minutes on the clock.
The 90 minutes on two cores are worked out from such figures, and have not been timed.

clang-tidy 16's `bugprone-unchecked-optional-access` crashed on two files, so it is off.

## A quick check, and a shorter whole

**Problem.** The whole took 35 minutes on 32 cores, and there was nothing between it and running one test program by hand.

| Option for choosing what to check | Verdict |
|---|---|
| A table from folders to tests | It goes stale, and misses headers. Kept only for the steps that are not C++ |
| Run each test program whose binary has changed since it last passed | The first run in a checkout checks everything |
| **Ask Ninja which sources read a changed file, and which programs are made of those** | Under a second. A tester found that it chose nothing in a checkout behind a symbolic link, which is mended |

| Change to the whole | Gain on 32 cores |
|---|---|
| The storm's planted bugs begin at a recorded seed | The slowest took seven minutes. All now take seconds |
| The bucket's tests run in four parts | They took 494 s in one, beside 167 s of browsers |
| `clang-tidy` and the model run beside the sanitized tests | They took three minutes by themselves. The longest sanitized tests leave most cores idle for five |
| `clang-tidy` remembers which sources passed | Nothing on a new machine. Elsewhere it reads only what has changed |

The recorded seeds take another course in the sanitized build, for a reason that we did not find. Two searches there had not ended after eight minutes, so the planted bugs ran in the release build alone, until [the reason was found](tests-made-strict-again.md).
We had guessed that the bucket's tests were shorter than the browsers', and first timed only those.

With empty caches the whole then took 22.4 minutes in one run, of which the sanitized tests took 7.5. Packages were installed already.
`./check.sh` took 2.7 minutes for a change to one source of the edge, 1.7 of them in real clusters. A change to a widely included header or to the web player was not timed.

## Cores that stood idle

**Problem.** The whole had grown to 1,695 s on a fresh machine of 32 cores. The log of a run of 1,488 s, with warm caches, shows two stretches that leave most cores idle.

| Stretch | Took | Change | Gain, worked out from that log and not timed |
|---|---|---|---|
| Real clusters, then shipping, then the bucket beside the browsers | 115 + 117 + 281 s | The first three start together, on 14, 6 and 12 cores of their own. The browsers (209 s) follow the first two | About 175 s |
| The sanitized build, fuzzing and tests | 765 s, of which one storm of the store took 514 | CTest is given the release build's times, and so starts the longest first. The storms run on two threads, and the search for a planted bug on four. The web's linters and the model no longer hold back `clang-tidy` | 100 to 200 s |

The second stretch is then bound by the processors: its tests add up to 7,660 s, beside `clang-tidy`.
The threads change no result: the storms' totals and the seeds that catch the bugs were the same before and after. In the release build the longer search fell from 19.5 s to 4.4, on a busy machine.
It matters most because any change moves the seed that catches, and 28 storms were needed this time.

Would the timed tests be crowded? Each was run on as many cores as it now gets, while the rest of the machine compiled.

| Step | Cores | Busy, at most over 3 s | Took | Result |
|---|---|---|---|---|
| Real clusters | 14 | 7.8 | 126 s | 113 passed |
| The bucket | 12 | 7.7, and under 3 after 110 s | 267 s | Passed. An earlier run failed one test, as we had not installed the npm packages |
| Shipping's two runs of `scripts/hosts` | 6 | Not read | 81 s | Passed. An earlier run did not start, as we had not copied the probe |

| Not chosen | Why |
|---|---|
| Starting a list of long tests by hand, before the rest is built | It put 46 processes on 32 cores, which could stretch a test of nine minutes towards its limit of fifteen. The list would go stale too |
| Optimising the sanitized tests' own code, or a build without the fuzzer's counters | We guessed at a half. A profile gives unoptimised code 8 to 21% of three long tests, and the fuzzer's callbacks 1% |
| Faster compiling | The whole release build is 3,600 processor-seconds, so under two minutes |
| Compiling beside the timed tests | It would crowd them |

The whole then passed in 1,253 s at d3e48222, in a fresh clone on 32 cores (one run). The packages were installed and most of the release build was cached, which saved perhaps three minutes.

## The timed steps apart again

Sharing cores [failed two kinds of test by chance](failures-by-chance.md#a-late-start-behind-haproxy), so the studios and the browsers now each have the machine to themselves.
With warm caches, in one run each, the unit tests and seeds took 261 s, the clusters, shipping and the bucket 292, the studios 157, and the browsers 287. The clusters, shipping and the bucket together kept under half of the cores busy.
A fresh machine must also make both builds and run all of `clang-tidy`, so it probably misses the aim of 35 minutes.
