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
