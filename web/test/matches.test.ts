import assert from "node:assert/strict";
import { test } from "node:test";
import { Matches } from "../player/ui/matches.js";

function found(query: string, ...texts: string[]): string[] {
  return new Matches(query).among(texts.map((text) => ({ text }))).map(({ text }) => text);
}

test("the transcript's filter takes words as an edge's search does", () => {
  const text = "Ohm's Eigenvalues, l’énergie, Straße in Łódź, 矩阵的特征值";
  for (const query of ["", "ohm", "ohm’s", "eigen", "ENERGIE", "strasse lodz", "特征值"])
    assert.deepEqual(found(query, text), [text], query);
  for (const query of ["values", "eig", "ohm volt"])
    assert.deepEqual(found(query, text), [], query);
});

test("it finds words that are within five cues", () => {
  assert.deepEqual(found("a b", "a 1", "a 2", "-", "-", "-", "b 3", "b 4"), ["a 2", "b 3"]);
  assert.deepEqual(found("a b", "a", "-", "-", "-", "-", "b"), []);
});
