# A student's share of a link's bursts

**Problem.** The protocol limits requests, but a request costs anything from nothing to two seconds of video. Within those limits one student could [stall an edge](bugs/unbooked-seeks-stall-playing-viewers.md), or [have the others refused](bugs/one-students-seeks-refuse-others.md).

**Decision.** An edge charges each request's lead-in or key frame to its student, who pays it off with a sixteenth of the link. A student who owes more than half the covered delay is refused.
Actions and going on (recoveries, retries, refills, handovers, switches down) have an account each. The two sixteenths fit into the 15% of a link that is never booked.

These were considered, and not built:

| Option | Why not |
|---|---|
| Fewer plays a second | No one number suits both a light lecture on a fast link and photographs on a slow one |
| An account for each connection | A student has 16, and can dial new ones |
| One account for everything | A victim who had just been scrubbing would wait to recover |
| Exempt whoever shows a pass | Everybody who plays has one |

**Later.** A sixteenth [refused a lone student](bugs/lone-student-refused-on-idle-edge.md), so an idle link now lends more.

**What is left.** Several accounts together can still fill the debt.
