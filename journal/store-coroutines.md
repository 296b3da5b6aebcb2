# A smaller store

With five replicas and kept places, `src/roles/store` had grown from 5,894 lines to 6,246. A search for repeated lines found none worth joining.
But most of its commands were one sequence of waits, cut into a method for each answer, with every local a member of a class.

| Change | Lines |
|---|---|
| One `submit` in place of three kinds of operation, and one period for following. Gathering is included | −24 |
| Commands, the layout's vote and the choice of the first issuer as coroutines, with the 89 lines of `task.h` | −144 |
| Following and comparing as coroutines, one timer for retries, and one default deadline | −95 |
| One planner for layout changes, one kind of scout for direct and relayed links, retention that is given the time, and smaller ones | −85 |
| Probes in place of greetings and smaller ones, less what [cheaper saves](gathered-saves.md) added | −5 |

No line moved to another folder. The declarations of classes went from the headers, and that is much of the gain.

Stackful fibers would need no `Task`, but Debian's Boost.Context does not tell the address sanitizer of its stacks, so we did not try them.
The ranking of relays stays, as tests rest on it. So does the rule that ignores an erased record's day: without it an update would be repeated until every replica knew of the erasure.
