# Two differences between the players, and what nobody had tried in a browser

**State:** no bug

**Cost:** none

These were leads from reading by an independent tester (a model).

| Lead | Result |
|---|---|
| After `ticket`, the C++ player repeats the save's sequence and the web player takes a new one | The protocol says only to save again, and the edge takes any save in time for the victim's. By reading alone |
| Only the C++ player distrusts its route after every edge fails | The web player fetches a new one then. "a route whose edges are all draining is fetched anew" in `web/test/session.test.ts` holds it |
| A reload of HAProxy, a token that the platform signs, and 20 s of sleep | One sitting in Chromium had all three, with no skip and no wrong picture. Sleep was SIGSTOP for the page's processes. The first two have no browser test |
| Firefox | [A stop was not saved](firefox-leaves-unsaved.md) |
| Tabs that are really hidden | [One stayed silent after an outage](hidden-tab-stays-stalled.md) |
| Lectures of sound alone | "sound alone plays" in `web/test/browser/watching.test.ts` holds them |
| Duplicated tabs, and a change of issuer under an open page | Not tried in a browser |
