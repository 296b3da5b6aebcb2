# `convoy proxy --authority` could be ignored without a word

**State:** fixed
**Cost:** a script that gives an option that did nothing must drop it

Found by an independent tester (a model). With `tls.certificate` set, the settings named the system's authorities and not the given file.
With `cluster.encrypt` off, they named none. `convoy drain --no-wait` ignored `--timeout` likewise.

**Cause.** The config overwrote the option, or left it unused.

**Fix.** All three are refused. Using the option was the other choice, but a script that passes the cluster's authority beside `tls.certificate`
would then write settings that trust no edge, and exit 0.

**Test.** `Operations.OptionsThatWouldDoNothingAreRefused`. The old program exits 0 on its first case.
