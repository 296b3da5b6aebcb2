import type { BusyLecture, ClusterNode, Moment, Zone } from "./api.js";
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

/** Until every edge has reported, the last figures stay, dimmed. */
export function showHistory(moments: Moment[], now: Moment): void {
  find(".figures").classList.toggle("stale", now.complete === false);
  if (now.complete === false) return;
  const history = moments.filter(({ complete }) => complete !== false);
  find("#viewers").textContent = count(now.viewers);
  find("#receiving").textContent = count(now.receiving);
  find("#streams").textContent = count(now.streams);
  find("#fraction").textContent = share(now.streams, now.receiving);
  find("#origin-streams").textContent = count(now.origin_streams ?? now.streams);
  find("#with-memory").hidden = !history.some(
    ({ streams, origin_streams = streams }) => origin_streams < streams,
  );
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
  const rows = indicators.map(({ promise, verdict = "", evidence }) => {
    const cells = [element("span", verdict, verdict), element("span", "", evidence)];
    return element("li", "", element("b", "", promise), ...cells);
  });
  find("#promises").replaceChildren(...rows);
}

export function showZones(zones: Zone[]): void {
  const styles = { survived: "fine", unknown: "unknown", short: "check", down: "check" };
  const rows = zones.map(({ name, nodes, nodes_up, loss, needs }) => {
    const facts = needs.map(({ of, needed, left, finding }) => {
      const isRoom = of === "edges" || of === "slots";
      return finding || (isRoom ? `The other ${of} would be ${share(needed, left)} full.` : "");
    });
    const evidence = [...facts.filter(Boolean), `${nodes_up} of its ${nodes} nodes are up.`];
    const verdict = nodes_up === 0 ? "down" : loss;
    const cells = [
      element("span", styles[verdict], verdict),
      element("span", "", evidence.join(" ")),
    ];
    return element("li", "", element("b", "", name), ...cells);
  });
  find("#zones").replaceChildren(...rows);
  find("#zone-outlook").hidden = zones.length === 0;
}

/** Rows are kept and filled in, since one that is replaced loses a click or the keyboard's focus. */
export function showLectures(lectures: BusyLecture[], choose: (chosen: BusyLecture) => void): void {
  const body = find<HTMLTableSectionElement>("#lectures");
  const existing = new Map([...body.rows].map((row) => [row.cells[0]?.textContent, row]));
  const rows = lectures.map((group) => {
    const name = `${group.lecture}${group.speed === 100 ? "" : ` at ${group.speed / 100}×`}`;
    const button = element("button", "", name);
    button.onclick = () => choose(group);
    const row = existing.get(name) ?? element("tr", "", element("td", "", button));
    existing.delete(name);
    const figures = [
      count(group.receiving),
      count(group.streams),
      share(group.streams, group.receiving),
      count(group.edges),
    ];
    figures.forEach(
      (text, index) => ((row.cells[index + 1] ?? row.insertCell()).textContent = text),
    );
    return row;
  });
  for (const gone of existing.values()) gone.remove();
  // Moving a row would lose them too, so the order waits.
  const held = body.querySelector(":active, :focus-visible") !== null;
  rows.forEach((row, index) => {
    if (!held && body.rows[index] !== row) body.insertBefore(row, body.rows[index] ?? null);
    else if (!row.isConnected) body.append(row);
  });
}

function tile(node: ClusterNode): HTMLElement {
  const loaded = node.capacity > 0 && !["down", "silent"].includes(node.state);
  const state =
    node.state === "sick"
      ? `sick (${node.sickness})`
      : (node.state !== "drained" && node.obstacle) || node.state;
  const facts = [
    loaded && node.state === "up" ? "" : state,
    loaded ? `${count(node.used)}/${count(node.capacity)}` : "",
    loaded && node.state === "full" && node.limited_by ? `(${node.limited_by})` : "",
  ];
  const name = element("b", "", node.name);
  const made = element("div", `tile ${node.state}`, name, element("span", "", facts.join(" ")));
  made.title = node.zone ? `${node.address} in ${node.zone}` : node.address;
  if (loaded) made.style.setProperty("--load", share(node.used, node.capacity));
  return made;
}

export function showNodes(nodes: ClusterNode[]): void {
  const byName = new Intl.Collator("en", { numeric: true });
  const sections = ROLES.flatMap(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    members.sort((a, b) => byName.compare(a.name, b.name));
    const up = members.filter(({ state }) => ["up", "full", "probation"].includes(state)).length;
    const heading = `${title}: ${up} of ${members.length} up`;
    return [element("h3", "", heading), element("div", "tiles", ...members.map(tile))];
  });
  find("#nodes").replaceChildren(...sections);
}
