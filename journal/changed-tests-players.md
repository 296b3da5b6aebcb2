# Second reading of the players' six changed tests

Read against the contract, in commits 5be16487 and a70d1541. They were read, not run.

| Test | Verdict | Why |
|---|---|---|
| `place_lists_test`, `APageSavesByTheRulesOfAWebSocket` | As strict | The contract now wants the latest place that is no glance, and the exact frame is checked. That the glance is first is checked on the record. That it *is* a glance follows from its being passed over, and a new test checks the `glance` flag |
| `places.test.ts`, "watching further on has passed…" | Stricter | Both old cases stay with the same answers. A third shows that a jump past a place does not hide it. Untested here: play that stops just short of, or at, 30 s past the place |
| `place.test.ts`, "a place that was passed or put away…" | As strict | Every old assertion stays, and the opposite case is added. The play is faked by rewriting the saves' `runs`, as `played` already was |
| `screens.test.ts`, "four looks at other moments…" | As strict on the place; one thing lost | The place must still survive four glances, now as the page's start, which the contract asks. This test no longer clicks an offer after four glances, and does not check that a glance is still offered. As before, its last wait takes any frame at or after the place; the exact frame is checked by the new test in `course.test.ts` |
| `place.test.ts`, "a seek to the end…" | As strict, and asks more | The same check for an old picture and caption, with the edges frozen so that the new picture cannot come first. Then the last picture must come. That is read from the player's own counter, not from pixels, and the caption is not looked at again once it has come |
| `course.test.ts`, "Show more leads the keyboard…" | As strict | Only a wait for the button was added. No assertion changed |

None hides a broken promise.
