# Ten small faults of the pages

**State:** partly fixed. The dashboard still names its busiest lectures by number
**Cost:** the player has one more attribute, `link`

An independent tester (a model) saw each in Chromium. Each has a test, in the file that is named.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| With a failing network, the dashboard called its link spent, and erased it | No answer was taken for a refusal | The tab keeps the code until a director has answered | `browser/dashboard` |
| A token of 20,000 characters took the dashboard's form away for good | The director hangs up on so long a header, which looks like no answer | No token is over 8,192 bytes, so the page calls a longer one wrong | `browser/dashboard` |
| The dashboard counted 13 refusals beside 4 | The troubles count only those that name a shortage | The total is followed by its causes. Edges do not report the other causes apart, so those are one figure | `dashboard` |
| In Spanish, a small screen had no room for the panel's close button | The tabs could not shrink | They give way | `browser/screens` |
| A link that was copied during a search opened on the results | The player copies the page's address | The course's page names the address in `link`. Dropping `q` in the player would break pages that need theirs | `browser/screens` |
| With the sound alone remembered, a reload showed only Play | The title was hidden to make room for that button | It stands below the button | `browser/screens` |
| A filtered transcript marked an old line | It looked for the current one among the matches | It looks among all | `browser/searching` |
| A result whose lecture was just removed said "You don't have access" | An edge answers a course's student alike for both, so as to reveal nothing of other courses | The page names both causes | `browser/searching` |
| A Cyrillic title was refused in terms of bytes | Only the studio checked it | The page says how many of its letters fit, before saving. The limit is still 300 bytes | `browser/editing` |
| A caption file that is not UTF-8 was explained in English, and folded away | The studio's detail was shown as it came | The page words it, with the line | `browser/editing` |

**Titles on the dashboard** were not built. A director reads no library, and a monitor's token may not read hidden lectures' titles.
