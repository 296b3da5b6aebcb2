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

The recorded seeds take another course in the sanitized build, for a reason that we did not find. Two searches there had not ended after eight minutes, so the planted bugs now run in the release build alone.
We had guessed that the bucket's tests were shorter than the browsers', and first timed only those.

With empty caches the whole then took 22.4 minutes in one run, of which the sanitized tests took 7.5. Packages were installed already.
`./check.sh` took 2.7 minutes for a change to one source of the edge, 1.7 of them in real clusters. A change to a widely included header or to the web player was not timed.
