// For the page of a refused launch. The edge's own words stay below, for the course's support.

import { LANGUAGE, WORDS } from "../player/words/words.js";

const english = document.querySelector("p")!;
const textContent = WORDS.refusedSignIn(english.dataset.code!, english.textContent!);
if (LANGUAGE !== "en")
  english.before(Object.assign(document.createElement("p"), { lang: LANGUAGE, textContent }));
