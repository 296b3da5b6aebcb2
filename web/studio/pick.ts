// LTI Deep Linking: the platform has asked the teacher what to put into a course page.

import { type Client, Refusal } from "./client.js";

const TICKET = new URLSearchParams(location.search).get("pick");
export const PICKING = TICKET !== null;

/** The platform takes one answer, and the page is then on its way there. */
export let answered = false;

/** The browser may have asked whether to leave, so a new click can mean that the teacher stayed. */
export function allowAnotherAnswer(): void {
  const allow = ({ detail }: MouseEvent): void => {
    if (detail > 1) return;
    answered = false;
    document.removeEventListener("click", allow, { capture: true });
  };
  document.addEventListener("click", allow, { capture: true });
}

/** Goes back to the platform with a link to a lecture, or with no id to them all, or with none. */
export async function pick(client: Client, link?: { id?: number; title: string }): Promise<void> {
  if (answered) return;
  const links = link ? [{ lecture: link.id, title: link.title }] : [];
  const body = JSON.stringify({ ticket: TICKET, links });
  const response = await fetch("lti/pick", { method: "POST", headers: client.headers, body });
  if (!response.ok) throw Refusal.of(response.status, "");
  const { url, jwt } = (await response.json()) as { url: string; jwt: string };
  const form = Object.assign(document.createElement("form"), { method: "post", action: url });
  form.append(
    Object.assign(document.createElement("input"), { type: "hidden", name: "JWT", value: jwt }),
  );
  answered = true;
  document.body.appendChild(form).submit();
}
