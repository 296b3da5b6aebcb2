// A file of its own, which only the plain player loads.

export { default } from "hls.js";
