# A lecture played in silence once the edge that served the page had died

**State:** fixed
**Cost:** every page with the player has an audio context, and fetches the script for sound

An independent tester (a model) found it. The next lecture in the catalogue ran on with no sound, and was saved as watched.

**Cause.** Each lecture made an audio context, and fetched its worklet's script from the player's origin.

**Fix.** The page has one context, whose scripts are fetched as the player loads. It rests while no lecture uses it.
Asking other edges, or keeping the script as a blob, would break the documented Content Security Policy.

**Test.** The last in `web/test/browser/catalogue.test.ts`, which failed before the fix. The script and its control exit 0.
