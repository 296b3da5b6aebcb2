# Some named characters came out as their names

**State:** fixed
**Cost:** the program links Gumbo in place of libxml2. A list warns of captions that an earlier release stored with a name that is now read otherwise, until they are set again

An independent tester (a model) found it. Ingest stored `&sup2;` as text, and `export` left `&leq;` as it was typed.

**Cause.** Ingest guessed at a name by its shape, and `export` asked libxml2, which knows only HTML 4's. A first fix let a name end in digits. That left long names such as `&rightarrow;` as text,
and the guess was wrong the other way too: `p = &param;` was stored as it was, which by HTML's rules is a pilcrow and "m;".

**Fix.** Both ask Gumbo, an HTML 5 parser, and only a whole name counts. Numbers follow HTML too, so `&#146;` is an apostrophe. Captions that are stored stay as they are.

**Tests.** `CaptionsTest.OnlyWhatHtmlHasAsAWholeNameIsACharacter` and `ExportTest.KnowsEveryKindOfNameThatHtmlHas`, which failed without the fix. The script and its control exit 0.
