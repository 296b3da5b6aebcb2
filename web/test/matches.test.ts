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
  for (const query of ["valued", "ohm volt"]) assert.deepEqual(found(query, text), [], query);
});

test("what people type for an apostrophe is one", () => {
  const texts = ["O‘Brien", "O´Brien", "O`Brien", "OʼBrien"];
  assert.deepEqual(found("O'Brien", ...texts), texts);
});

test("it finds words that are within five cues", () => {
  assert.deepEqual(found("a b", "a 1", "a 2", "-", "-", "-", "b 3", "b 4"), ["a 2", "b 3"]);
  assert.deepEqual(found("a b", "a", "-", "-", "-", "-", "b"), []);
});

test("it finds any part of a word", () => {
  const text = "행렬을 Bewegungsenergie الطاقة DNAs matrix";
  for (const query of ["행렬", "energie", "طاقة", "DNA", "mat"])
    assert.deepEqual(found(query, text, "other"), [text], query);
});

test("the characters of a word without spaces must be in a row", () => {
  assert.deepEqual(found("数学", "今天讲数学", "同学们好", "数据", "学数"), ["今天讲数学"]);
  assert.deepEqual(found("数学", "讲数\n学", "讲数", "学的历史"), ["讲数\n学", "讲数"]);
});

test("such a word may fill a passage, and a variation selector does not divide it", () => {
  const texts = ["我们", "机器", "学习", "方", "法很", "好"];
  assert.deepEqual(found("们机器学习方法", ...texts), ["我们"]);
  assert.deepEqual(found("们机器学习方法很好", ...texts), []);
  assert.deepEqual(found("葛城", "葛\u{E0100}城市"), ["葛\u{E0100}城市"]);
});

test("punctuation divides such a word, and no compound", () => {
  assert.deepEqual(found("中国", "其中。国家", "其中，", "国家", "其中", "「国家」"), []);
  for (const query of ["email", "e-mail"])
    assert.deepEqual(found(query, "an e-mail", "an email"), ["an e-mail", "an email"]);
  for (const query of ["1000", "1,000"])
    assert.deepEqual(found(query, "1,000", "1000"), ["1,000", "1000"]);
  assert.deepEqual(found("15", "1.5", "1-5"), []);
});
