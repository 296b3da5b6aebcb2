# Captions with a styling order lost LaTeX that begins with r

**State:** fixed
**Cost:** a style's name in small letters, such as `{\rsign}`, stays as text unless its own line has another order

An independent tester (a model) found it. `\SI{3}{\radian}` was stored as `\SI{3}`.

**Cause.** One sure order anywhere in the file made every such group styling.

**Fix.** The evidence must be on the same line, and a LaTeX command there outweighs it. In doubt, the text stays.

**Test.** `StoredCaptions.AFormulaStaysInAFileThatHasStyling`, which failed without the fix.

The script and its control exit 0.
