# An edge that was cut off kept viewers who needed no stream, and never saved them

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A student who played from her buffer got `no_quorum` ten times in 28 s, and never asked another edge.

**Cause.** With no zones, an edge that heard nobody let only those go who were on a stream.

**Fix.** It went with [the fix for an edge that is cut off with a stream server](cut-off-pair-sends-viewers-back.md), and has no test of its own. Its script exits 0.
