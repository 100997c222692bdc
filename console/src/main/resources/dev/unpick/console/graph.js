// The damage as a graph: the agent, the services that it reached, and the outside world.

import { empty, h, svg } from "./dom.js";
import { count, plural, sum, words } from "./format.js";
import { layOut } from "./layout.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y, MARGIN] = [156, 66, 60, 20, 12];
const SMALLEST_SCALE = 0.7;
// The status that each count of a tally stands for.
const STATUSES = {
  undone: "undone",
  dropped: "undone",
  reExecuted: "re-executed",
  sent: "re-executed",
  compensated: "compensated",
  kept: "kept",
  awaitingDecision: "awaiting-decision",
};

export const total = (counts) => sum(Object.values(counts), (each) => each);
const parts = (counts) =>
  Object.entries(counts)
    .filter(([, number]) => number > 0)
    .map(([name, number]) => ({ status: STATUSES[name], number }));
const describe = ({ status, number }) => `${count(number)} ${words(status)}`;
const clip = (text) => (text.length > 16 ? `${text.slice(0, 15)}…` : text);
const left = (item) => MARGIN + item.column * (WIDTH + GAP_X);

/** A service's actions by status, filled as far as they are published. */
export function statusBar(actions, published) {
  const span = (part) =>
    h(`span.${part.status}`, { style: { flexGrow: part.number }, title: describe(part) });
  return h(
    "div.bar",
    {},
    h(
      "div",
      { style: { width: `${(100 * published) / (total(actions) || 1)}%` } },
      parts(actions).map(span),
    ),
  );
}

function box({ kind, label, caption, counts = {}, open, ...place }) {
  let x = 12;
  const stripes = parts(counts).map(({ status, number }) => {
    const width = ((WIDTH - 24) * number) / total(counts);
    x += width;
    return svg("rect", { class: status, x: x - width, y: 49, width, height: 6 });
  });
  const top = stripes.length > 0 ? 22 : 29;
  const onkeydown = (event) => event.key === "Enter" && open?.();
  return svg(
    "g",
    {
      class: `node ${kind}`,
      transform: `translate(${left(place)} ${place.y - HEIGHT / 2})`,
      tabindex: open && 0,
      onclick: () => open?.(),
      onkeydown,
    },
    svg("title", {}, [label, ...parts(counts).map(describe)].join("\n")),
    svg("rect", { class: "frame", width: WIDTH, height: HEIGHT, rx: kind === "service" ? 8 : 16 }),
    svg("text", { class: "label", x: 12, y: top }, clip(label)),
    svg("text", { x: 12, y: top + 18 }, caption),
    stripes,
  );
}

/** Edges fan out from a node's side towards where they go, and a reply runs beside its edge. */
const port = (item, other, backward) =>
  item.y + (item.height / 3) * (Math.tanh((other.y - item.y) / 120) + (backward ? 0.4 : 0));

function curve({ from, route, weight, title }) {
  const backward = route[0] !== from;

  const d = route.slice(1).map((item, index) => {
    const before = route[index];
    const x1 = left(before) + WIDTH + (backward && index === 0 ? 6 : 0);
    const x2 = left(item) - (!backward && item.height > 0 ? 6 : 0);
    const [start, end] = [port(before, item, backward), port(item, before, backward)];
    return `${index === 0 ? "M" : "L"}${x1} ${start} C${x1 + GAP_X / 2} ${start} ${x2 - GAP_X / 2} ${end} ${x2} ${end}`;
  });
  const look = {
    class: backward ? "edge back" : "edge",
    "stroke-width": 1 + Math.log10(1 + weight) / 3,
  };
  return svg(
    "path",
    { ...look, d: d.join(" "), [backward ? "marker-start" : "marker-end"]: "url(#head)" },
    svg("title", {}, title),
  );
}

function build(services, flows, principals, entries, open) {
  const agent = { kind: "agent", label: principals.join(", "), caption: "revoked" };
  const nodes = new Map(entries.length > 0 ? [["$agent", agent]] : []);
  const edges = [];
  for (const { service, actions, outside } of services) {
    const node = {
      kind: "service",
      label: service,
      caption: plural(total(actions), "action"),
      counts: actions,
      open: () => open("Actions", { service }),
    };
    nodes.set(service, node);
    if (entries.includes(service))
      edges.push({ from: agent, to: node, weight: actions.undone, title: "Its own requests" });
    for (const [kind, counts] of Object.entries(outside).filter(([, each]) => total(each) > 0)) {
      const to = {
        kind: "outside",
        label: kind,
        caption: `${count(total(counts))} outside`,
        counts,
        open: () => open("Outside effects", { service, handler: kind }),
      };
      nodes.set(`${service}.${kind}`, to);
      edges.push({ from: node, to, weight: total(counts), title: `${service} → ${kind}` });
    }
  }
  for (const { from, to, messages } of flows.filter(
    (each) => nodes.has(each.from) && nodes.has(each.to),
  )) {
    edges.push({
      from: nodes.get(from),
      to: nodes.get(to),
      weight: messages,
      title: `${from} → ${to}: ${plural(messages, "correction")}`,
    });
  }
  return [[...nodes.values()].map((node) => Object.assign(node, { height: HEIGHT })), edges];
}

/** `entries` are the services in which the revoked principals made requests. `open` shows a tab. */
export function damageGraph(services, flows, principals, entries, open) {
  if (services.length === 0) return empty("No service is affected so far.");
  const [nodes, edges] = build(services, flows, principals, entries, open);
  const height = layOut(nodes, edges, GAP_Y) + 2 * MARGIN;
  const width = Math.max(...nodes.map(left)) + WIDTH + MARGIN;
  const head = svg(
    "marker",
    {
      id: "head",
      viewBox: "0 0 8 8",
      refX: 2,
      refY: 4,
      markerWidth: 8,
      markerHeight: 8,
      markerUnits: "userSpaceOnUse",
      orient: "auto-start-reverse",
    },
    svg("path", { d: "M0 0L8 4L0 8z" }),
  );
  const style = { maxWidth: `${width}px`, minWidth: `${width * SMALLEST_SCALE}px` };
  return svg(
    "svg",
    { viewBox: `0 ${-height / 2} ${width} ${height}`, style },
    head,
    edges.map(curve),
    nodes.map(box),
  );
}
