# `<convoy-player server="host:port">` failed, with a misleading message

**State:** fixed
**Cost:** a `server` that is a relative path must begin with `.` or `/`

Found by an independent tester (a model). The manual asks for "any edge", and edges are named `HOST:PORT` everywhere else.

**Cause.** The attribute was read as a URL relative to the script. A host name became a scheme, and an IP address a path. Either way Chromium said
"Can't reach the video service" for ever. What was no URL threw, and the player said nothing.

**Fix.** An address with no scheme takes the script's. What is no HTTP or HTTPS address ends the load, with a message that says so.

**Test.** `web/test/server-address.test.ts`. In Chromium, four of five spellings went wrong before the fix, and none after.
