process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0"; // our own cluster's certificate
process.removeAllListeners("warning");
const rig = require("./rig.js"), more = require("./more.js");
const headersOf = (c) => ({ Authorization: `Bearer ${more.teacherToken(c)}`, "Tus-Resumable": "1.0.0" });
const create = (c, base, length, headers = headersOf(c)) => fetch(`${base}/v1/uploads`, { method: "POST",
  headers: { ...headers, "Upload-Length": String(length), "Upload-Metadata": `course ${btoa("C")},filename ${btoa("a.mp4")}` } });
async function manage(c, line) {
  const page = await rig.open(await rig.browser(), `${c.site}/studio.html#token=${more.teacherToken(c)}`, { line });
  await page.waitForSelector("#course:not([hidden])");
  page.notice = () => page.until(() => message.textContent, undefined, 100000);
  return page;
}
module.exports = { ...rig, ...more, headersOf, create, manage };
