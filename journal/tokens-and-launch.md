# Tokens state their permission, and a launch keeps no state

## The problem

In 0.2.0 a token without a `lectures` claim opened every lecture, so the typo `lecture` did too. An `exp` in
milliseconds was accepted and never came. The year-long token that the manual recommended for Prometheus could
drain edges. Every refusal was the same 401, so nobody could tell a wrong clock from a wrong key. And a
university had to write code in its course platform before one student could watch.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| A token that names no lectures | Open all, as before. Warn. Refuse | Refuse. `"lectures": "all"` says the old thing on purpose. It breaks platforms that left the claim out, so it is the changelog's first upgrade step |
| An `exp` in milliseconds | Guess the unit. Bound the lifetime | A bound of 400 days. It catches the whole kind, and leaves room for a year-long monitoring token |
| An old operator's token, which has no scope | It may do everything. It may only read | Only read. The old tokens that last are Prometheus's, and those keep working |
| Permission for a course | List its lectures. Name the course | Name it. 8,192 bytes held 858 six-digit ids with a short `sub` and 853 with a UUID, and a list misses lectures that come later |
| The launch's state between its two requests | In the edge. In the store. In a cookie | A cookie, from whose secret the nonce is derived. Behind a proxy the two requests reach different edges, and the store would make signing in depend on a quorum |
| What a link's lecture permits | That lecture. Nothing | Nothing. Teachers write links, and could name another course's lecture. Only the course, which the platform signs, permits |
| A course's id or its short name | | The id by default, because teachers can often rename a course. Canvas's id is opaque, so edges log each one at its first launch |
| A new catalogue tab's token | Any tab answers, as before. `localStorage`. The opener alone | The opener alone, named in the link's fragment. `localStorage` would leave a student signed in on a shared computer |

These were judgements about safety, and no second design was built for any of them.

## Testing against another implementation

The LTI libraries for Node.js that we found are all for the tool's side, and Debian packages no course
platform. A launch is an OpenID Connect sign-in with some more claims, so the browser test uses
`oidc-provider` as the platform. It validates our request, keeps the session, signs, posts the form and serves
the keys. LTI's claims are still written by our test, so a misreading of those would not show. We also compared
our request with what Moodle's `mod/lti/auth.php` demands. A run against a real Moodle and Canvas is still owed.

## What went wrong

- **The edge's door did not know courses.** The HTTP side checked a token's courses, but the WebSocket's check
  passed no course, so a launched student saw the list and could play nothing. The same check ignored release
  times. Each side's unit tests passed. A test now asks the socket itself.
- **The first launch in a real browser ended on a blank page.** We had made the launch's cookie partitioned, so
  that it survives in a frame. But a browser that blocks other sites' cookies also denies the frame its
  `sessionStorage`, and the catalogue threw on its first line. It now keeps the token in memory there.

## Clocks, cookies and links

| Question | Options | Choice, and why |
|---|---|---|
| Moodle's launches expire after 60 s, so 61 s of skew refused them all | Ignore `exp`. Allow a margin | Ten minutes, the cookie's life. The nonce shows that a launch is fresh, but with no margin at all a student could keep one for later. Beyond it the clock is certainly wrong, and an alert says so |
| Older Safari drops the cookie in a frame | Only the platform's storage. Both | Both. The storage is asked only if the cookie is missing |
| A copied link, which signs nobody in | Put a token in it. Start a launch. Keep it for the next launch | Keep it, in a cookie. A token would share the student's identity, and a tool cannot start a launch. A frame that cannot read that cookie offers no link |
