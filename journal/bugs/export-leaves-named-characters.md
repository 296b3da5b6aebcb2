# `export` left `&eacute;` in captions

**State:** fixed
**Cost:** the program links libxml2, which FFmpeg already needs

It was a tester's lead, from reading, and a test confirmed it. The player shows such a caption as "é".

**Cause.** The export knew eight names.

**Fix.** It asks libxml2, which knows HTML 4's 253. [A later fix](named-characters-left-raw.md) added those of HTML 5.

**Test.** `ExportTest.WritesANamedCharacterAsThePlayerShowsIt`, which failed without the fix.
