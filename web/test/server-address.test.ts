import assert from "node:assert/strict";
import { test } from "node:test";
import { serverAddress } from "../player/server-address.js";

const SCRIPT = "https://www.example.edu/video/player.js";

test("a server is named with or without its scheme, or by a path", () => {
  for (const [attribute, address] of [
    [null, "https://www.example.edu/video/"],
    ["", "https://www.example.edu/video/"],
    ["/other", "https://www.example.edu/other"],
    ["../other", "https://www.example.edu/other"],
    ["http://localhost:7401", "http://localhost:7401/"],
    ["//edge.example.edu:7400", "https://edge.example.edu:7400/"],
    ["edge.example.edu:7400", "https://edge.example.edu:7400/"],
    [" 192.0.2.1:7400 ", "https://192.0.2.1:7400/"],
    ["[2001:db8::1]:7400", "https://[2001:db8::1]:7400/"],
    ["video.example.edu/convoy", "https://video.example.edu/convoy"],
  ] as const) {
    assert.equal(serverAddress(attribute, SCRIPT)?.href, address);
  }
});

test("what is no web address names no server", () => {
  for (const attribute of ["wss://edge.example.edu", "https://", "edge:port"]) {
    assert.equal(serverAddress(attribute, SCRIPT), undefined, attribute);
  }
});
