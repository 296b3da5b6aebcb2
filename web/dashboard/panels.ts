import type { BusyLecture, ClusterNode, Moment } from "./api.js";
import { element, find } from "./dom.js";
import { count, share } from "./format.js";
import { Plot, countStep } from "./plot.js";
import type { Indicator } from "./promises.js";

const ROLES = [
  ["edge", "Edges, with viewers"],
  ["stream", "Stream servers, with slots"],
  ["store", "Position store"],
  ["director", "Directors"],
] as const;

export function showHistory(history: Moment[], now: Moment): void {
  find("#viewers").textContent = count(now.viewers);
  find("#receiving").textContent = count(now.receiving);
  find("#streams").textContent = count(now.streams);
  find("#fraction").textContent = share(now.streams, now.receiving);
  const highest = Math.max(5, ...history.flatMap((moment) => [moment.receiving, moment.streams]));
  const plot = new Plot(find("#history"), {
    seconds: Math.max(60, now.time - (history[0] ?? now).time),
    low: 0,
    high: highest * 1.08,
    step: countStep(highest),
    label: count,
  });
  for (const name of ["receiving", "streams"] as const) {
    const points = history.map((moment): [number, number] => [
      now.time - moment.time,
      moment[name],
    ]);
    plot.line(points, plot.colour(name), 2);
  }
}

export function showPromises(indicators: Indicator[]): void {
  const rows = indicators.map(({ promise, fine, evidence }) => {
    const verdict = element("span", fine ? "good" : "bad");
    if (fine !== undefined) verdict.textContent = fine ? "fine" : "check";
    return element("li", "", element("b", "", promise), verdict, element("span", "", evidence));
  });
  find("#promises").replaceChildren(...rows);
}

export function showLectures(lectures: BusyLecture[], choose: (chosen: BusyLecture) => void): void {
  const body = find("#lectures");
  // Redrawing would take the keyboard's focus away.
  if (body.querySelector(":focus-visible")) return;
  const rows = lectures.map((group) => {
    const speed = group.speed === 100 ? "" : ` at ${group.speed / 100}×`;
    const button = element("button", "", `${group.lecture}${speed}`);
    button.onclick = () => choose(group);
    const cells = [
      button,
      count(group.receiving),
      count(group.streams),
      share(group.streams, group.receiving),
      count(group.edges),
    ];
    return element("tr", "", ...cells.map((cell) => element("td", "", cell)));
  });
  body.replaceChildren(...rows);
}

function tile(node: ClusterNode): HTMLElement {
  const loaded = node.capacity > 0 && node.state !== "down";
  const facts = [
    loaded && node.state === "up" ? "" : node.state,
    loaded ? `${count(node.used)}/${count(node.capacity)}` : "",
  ];
  const name = element("b", "", node.name);
  const made = element("div", `tile ${node.state}`, name, element("span", "", facts.join(" ")));
  made.title = node.address;
  if (loaded) made.style.setProperty("--load", share(node.used, node.capacity));
  return made;
}

export function showNodes(nodes: ClusterNode[]): void {
  const byName = new Intl.Collator("en", { numeric: true });
  const sections = ROLES.flatMap(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    members.sort((a, b) => byName.compare(a.name, b.name));
    const down = members.filter((node) => node.state === "down").length;
    const heading = `${title}: ${members.length - down} up${down > 0 ? `, ${down} down` : ""}`;
    return [element("h3", "", heading), element("div", "tiles", ...members.map(tile))];
  });
  find("#nodes").replaceChildren(...sections);
}
