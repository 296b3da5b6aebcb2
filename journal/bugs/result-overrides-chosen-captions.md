# A search's result overrode the chosen captions

**State:** fixed

**Cost:** an optional parameter `language` of `/moments`

Found by an independent tester (a model). A student with Spanish captions searched for "Newton", and got English ones, also after choosing again and reloading.

**Cause.** Of tracks that share a moment, the first gave it. The link's `captions` also stayed in the address.

**Fix.** The page tells the search the student's language, which wins such a tie. It drops the parameter once the player has it.

**Test.** `CaptionIndexTest.AMomentOfSeveralTracksComesInTheStudentsLanguage`, and `web/test/browser/screens.test.ts`, "a result keeps the chosen captions if they have the words".
