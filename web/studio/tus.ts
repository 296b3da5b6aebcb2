// A script of its own, so that a build without npm's libraries has the rest of the page.

export { Upload } from "tus-js-client";
