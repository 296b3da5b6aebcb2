// The page between the steps of an LTI launch, where the platform offers to store values for its
// tools. It stands in for the launch's cookie, which some browsers drop in a frame.
// It also ends each launch, as the history would keep a redirect's address with the token.

import { openCatalogue } from "../catalogue/launch-handover.js";

// A platform that offers storage may still not answer, and then the cookie has to do.
const ANSWER_MS = 2000;
// Its frame, or that frame's script, may come after this page, and a message to nobody is lost.
const TRIES = 20;

interface Answer {
  subject?: string;
  message_id?: string;
  value?: unknown;
}

const errand = Object.fromEntries(new URLSearchParams(document.body.dataset.errand));

/** The stored value. Empty if the platform has none, or does not answer. */
function ask(subject: string, value?: string): Promise<string> {
  const { frame = "", key } = errand;
  const { origin } = new URL(errand.platform!);
  const message_id = crypto.randomUUID();
  return new Promise<string>((resolve) => {
    window.onmessage = ({ origin: from, data }: MessageEvent<Answer | null>) => {
      if (from !== origin || data?.message_id !== message_id) return;
      if (data.subject !== `${subject}.response`) return;
      resolve(typeof data.value === "string" ? data.value : "");
    };
    setTimeout(() => resolve(""), ANSWER_MS);
    const page = (parent === self ? opener : parent) as (Window & Record<string, Window>) | null;
    if (!page) return resolve("");
    const send = (): void => {
      try {
        const storage = frame === "_parent" ? page : page[frame]!;
        storage.postMessage({ subject, message_id, key, value }, origin);
      } catch {
        // There is no such frame yet.
      }
    };
    for (let turn = 0; turn < TRIES; turn++) setTimeout(send, (turn * ANSWER_MS) / TRIES);
  });
}

if (errand.token) {
  openCatalogue(new URL(errand.next!, location.href), errand.token);
} else if (errand.next) {
  await ask("lti.put_data", errand.secret);
  location.replace(errand.next);
} else {
  const { id_token, state } = errand;
  const form = document.body.appendChild(document.createElement("form"));
  form.method = "post";
  const fields = { id_token, state, secret: await ask("lti.get_data") };
  for (const [name, value] of Object.entries(fields)) {
    form.append(Object.assign(document.createElement("input"), { type: "hidden", name, value }));
  }
  form.submit();
}
