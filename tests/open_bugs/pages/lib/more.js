// A mock course platform on loopback, a slow uplink, and looks at the teacher's page.
const crypto = require("node:crypto"), fs = require("node:fs"), http = require("node:http"), path = require("node:path");
const { Line, sleep, addressOf, WORK } = require("./rig.js");
const ISSUER = "http://localhost:9100", LTI = "https://purl.imsglobal.org/spec/lti/claim/";
const PLATFORM = `platform = {issuer = "${ISSUER}", keys_url = "http://127.0.0.1:9100/keys", login_url = "${ISSUER}/auth", client_id = "tool", deployments = ["1"]}`;
const form = (action, fields, target) => `<form method=post action="${action}" target=${target}>` +
  Object.entries(fields).map(([n, v]) => `<input type=hidden name=${n} value='${v}'>`).join("") + "<button id=go>Open</button></form>";

/** Returns launch(page, {sub, course, teacher, lecture, t, framed}), which gives the tool's page or frame. */
function platform(site = "http://127.0.0.1:7401") {
  const { privateKey, publicKey } = crypto.generateKeyPairSync("rsa", { modulusLength: 2048 });
  http.createServer((request, response) => {
    const { pathname, searchParams: q } = new URL(request.url, ISSUER);
    if (pathname === "/keys") return response.end(JSON.stringify({ keys: [{ ...publicKey.export({ format: "jwk" }), kid: "1" }] }));
    response.setHeader("Content-Type", "text/html");
    const hint = q.get("lti_message_hint"), link = JSON.parse(hint);
    if (pathname === "/course") return response.end(form(`${site}/lti/login`, { iss: ISSUER, login_hint: link.sub, lti_message_hint: hint,
      target_link_uri: `${site}/lti/launch` }, link.framed ? "tool" : "_self") + (link.framed ? '<iframe name=tool width=1000 height=700 allow="autoplay"></iframe>' : ""));
    if (pathname !== "/auth") return response.end();
    const iat = Math.floor(Date.now() / 1000);
    const lti = { message_type: "LtiResourceLinkRequest", version: "1.3.0", deployment_id: "1", target_link_uri: `${site}/lti/launch`, resource_link: { id: "1" },
      roles: [`http://purl.imsglobal.org/vocab/lis/v2/membership#${link.teacher ? "Instructor" : "Learner"}`],
      context: { id: link.course, title: `Course ${link.course}` }, custom: { lecture: link.lecture?.toString(), t: link.t } };
    const body = [{ alg: "RS256", kid: "1" }, { iss: ISSUER, aud: "tool", sub: link.sub, iat, exp: iat + 60, nonce: q.get("nonce"),
      ...Object.fromEntries(Object.entries(lti).map(([n, v]) => [LTI + n, v])) }].map((p) => Buffer.from(JSON.stringify(p)).toString("base64url")).join(".");
    const id_token = `${body}.${crypto.sign("sha256", Buffer.from(body), privateKey).toString("base64url")}`;
    response.end(form(q.get("redirect_uri"), { id_token, state: q.get("state") }, "_self") + "<script>document.forms[0].submit()</script>");
  }).listen(9100, "127.0.0.1");
  platform.sign = (claims) => {
    const body = [{ alg: "RS256", kid: "1" }, { iss: ISSUER, aud: "convoy", exp: Math.floor(Date.now() / 1000) + 3600, jti: crypto.randomUUID(), ...claims }]
      .map((p) => Buffer.from(JSON.stringify(p)).toString("base64url")).join(".");
    return `${body}.${crypto.sign("sha256", Buffer.from(body), privateKey).toString("base64url")}`;
  };
  return async (page, link) => {
    await page.goto(`${ISSUER}/course?lti_message_hint=${encodeURIComponent(JSON.stringify(link))}`);
    await page.click("#go");
    const tool = link.framed ? page.frame("tool") : page;
    await tool.waitForSelector("#sign-out:not([hidden])", { state: "attached" });
    await sleep(700);
    return tool;
  };
}

/** A line whose connections share `rate` bytes a second upwards. It loses nothing. */
async function slowUplink(rate) {
  const line = await Line.open();
  let freeAt = 0, up = true;
  line.rate = rate;
  line.carry = (from, to) => {
    const slow = up; up = !up;
    from.on("error", () => {}).on("close", () => setTimeout(() => to.destroy(), 300));
    if (!slow) return from.pipe(to);
    from.on("data", (bytes) => {
      to.write(bytes);
      freeAt = Math.max(freeAt, Date.now()) + 1000 * bytes.length / line.rate;
      if (bytes.length < 4000) return;
      from.pause();
      setTimeout(() => from.resume(), freeAt - Date.now());
    });
  };
  return line;
}

const teacherToken = (c, course = "C") => c.token("teacher", { lectures: undefined, courses: [course], teacher: true, jti: crypto.randomUUID() });
const overview = async (c, course = "C") => (await fetch(`http://${addressOf("studio-1")}/v1/studio/course?course=${course}`,
  { headers: { Authorization: `Bearer ${teacherToken(c, course)}` } })).json();
const teachersScreen = (page) => page.evaluate(() => ({ outage: outage.textContent, message: message.textContent,
  rows: [...document.querySelectorAll("#uploads > li")].map((r) => `${r.querySelector(".name").textContent}: ${r.querySelector(".state").textContent}`) }));
/** A copy of an MP4 with a `free` box of so many bytes. */
function padded(file, name, bytes) {
  const box = Buffer.alloc(bytes); box.writeUInt32BE(bytes); box.write("free", 4);
  fs.writeFileSync(path.join(WORK, name), Buffer.concat([fs.readFileSync(file), box]));
  return path.join(WORK, name);
}
module.exports = { PLATFORM, platform, slowUplink, teacherToken, overview, teachersScreen, padded };
