// The damage as a graph: the agent, the services that it reached, and the outside world.

import { empty, h, svg } from "./dom.js";
import { count, sum } from "./format.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y, MARGIN] = [164, 66, 52, 18, 12];
const PARTS = [
  ["undone", "undone"],
  ["reExecuted", "re-executed"],
  ["awaitingDecision", "awaiting-decision"],
];
const OUTSIDE_PARTS = [
  ["dropped", "undone"],
  ["sent", "re-executed"],
  ["compensated", "compensated"],
  ["awaitingDecision", "awaiting-decision"],
];
const total = (counts) => sum(Object.values(counts), (each) => each);
const clip = (text) => (text.length > 20 ? `${text.slice(0, 19)}…` : text);

/** A service's actions by status, filled as far as they are published. */
export function statusBar(actions, published) {
  const part = ([name, status]) =>
    h(`span.${status}`, {
      style: { flexGrow: actions[name] },
      title: `${count(actions[name])} ${status}`,
    });
  return h(
    "div.bar",
    {},
    h(
      "div",
      { style: { width: `${(100 * published) / (total(actions) || 1)}%` } },
      PARTS.map(part),
    ),
  );
}

/** Each service's column: the longest way to it from where the damage entered, ignoring loops. */
function columnsOf(names, flows, entries) {
  const order = [];
  const seen = new Set();
  const visit = (name) => {
    if (seen.has(name)) return;
    seen.add(name);
    flows
      .filter((flow) => flow.from === name)
      .sort((a, b) => b.messages - a.messages)
      .forEach((flow) => visit(flow.to));
    order.unshift(name);
  };
  [...entries, ...names].filter((name) => names.includes(name)).forEach(visit);
  const columns = new Map();
  for (const name of order) {
    const sources = flows.filter((flow) => flow.to === name && columns.has(flow.from));
    columns.set(name, Math.max(0, ...sources.map((flow) => columns.get(flow.from) + 1)));
  }
  // Many services in a long chain would be too small to read, so the chain is folded.
  const fold = Math.ceil((Math.max(...columns.values()) + 1) / 5);
  return new Map([...columns].map(([name, column]) => [name, Math.floor(column / fold)]));
}

function box(node) {
  let offset = 0;
  const stripes = (node.parts ?? []).map(([name, status]) => {
    const width = ((WIDTH - 24) * node.counts[name]) / (total(node.counts) || 1);
    offset += width;
    return svg("rect", { class: status, x: 12 + offset - width, y: 49, width, height: 6 });
  });
  const onkeydown = (event) => event.key === "Enter" && node.open?.();
  return svg(
    "g",
    {
      class: `node ${node.kind}`,
      transform: `translate(${node.x} ${node.y})`,
      tabindex: node.open && 0,
      onclick: () => node.open?.(),
      onkeydown,
    },
    svg(
      "title",
      {},
      [
        node.label,
        ...(node.parts ?? []).map(([name, status]) => `${count(node.counts[name])} ${status}`),
      ].join("\n"),
    ),
    svg("rect", {
      class: "frame",
      width: WIDTH,
      height: HEIGHT,
      rx: node.kind === "service" ? 8 : 16,
    }),
    svg("text", { class: "label", x: 12, y: node.parts ? 22 : 29 }, clip(node.label)),
    svg("text", { x: 12, y: node.parts ? 40 : 47 }, node.caption),
    stripes,
  );
}

function edge({ from, to, weight, title }) {
  const forward = to.x > from.x;
  const [x1, x2] = forward ? [from.x + WIDTH, to.x - 6] : [from.x, to.x + WIDTH + 6];
  const [y1, y2] = [from.y, to.y].map((y) => y + HEIGHT / 2 + (forward ? 0 : 16));
  const bend = forward ? GAP_X * 0.7 : -GAP_X * 0.7;
  const d = `M${x1} ${y1} C${x1 + bend} ${y1} ${x2 - bend} ${y2} ${x2} ${y2}`;
  return svg(
    "path",
    {
      class: forward ? "edge" : "edge back",
      d,
      "stroke-width": 1 + Math.log10(1 + weight) / 2,
      "marker-end": "url(#head)",
    },
    svg("title", {}, title),
  );
}

/** Spreads each column's nodes down the picture, and returns its height. */
function place(nodes) {
  const columns = [...Map.groupBy(nodes, (node) => node.column).values()];
  const step = HEIGHT + GAP_Y;
  const rows = Math.max(2, ...columns.map((column) => column.length));
  for (const column of columns) {
    // A lone service steps up or down, so that edges which skip its column pass beside it.
    const zigzag =
      column.length === 1 && column[0].kind === "service"
        ? (column[0].column % 2 ? -1 : 1) * ((rows - 1) / 2) * step
        : 0;
    column.forEach((node, row) => {
      node.x = MARGIN + node.column * (WIDTH + GAP_X);
      node.y = MARGIN + (row + (rows - column.length) / 2) * step + zigzag;
    });
  }
  return 2 * MARGIN + rows * step - GAP_Y;
}

export function damageGraph(services, flows, principals, entries, open) {
  if (services.length === 0) return empty("No service is affected so far.");
  const columns = columnsOf(
    services.map((each) => each.service),
    flows,
    entries,
  );
  const first = principals.length > 0 ? 1 : 0;
  const last = first + Math.max(...columns.values()) + 1;
  const agent = { kind: "agent", column: 0, label: principals.join(", "), caption: "revoked" };
  const nodes = new Map(first ? [["$agent", agent]] : []);
  const edges = [];
  for (const { service, actions, outside } of services) {
    const node = {
      kind: "service",
      column: first + columns.get(service),
      label: service,
      caption: `${count(total(actions))} actions`,
      counts: actions,
      parts: PARTS,
      open: () => open("Actions", service),
    };
    nodes.set(service, node);
    if (entries.includes(service))
      edges.push({ from: agent, to: node, weight: actions.undone, title: "Its own requests" });
    for (const [kind, counts] of Object.entries(outside).filter(([, each]) => total(each) > 0)) {
      const to = {
        kind: "outside",
        column: last,
        label: kind,
        caption: `${count(total(counts))} outside`,
        counts,
        parts: OUTSIDE_PARTS,
        open: () => open("Outside effects"),
      };
      nodes.set(`${service}.${kind}`, to);
      edges.push({ from: node, to, weight: total(counts), title: `${service} → ${kind}` });
    }
  }
  for (const flow of flows.filter((each) => nodes.has(each.from) && nodes.has(each.to))) {
    edges.push({
      from: nodes.get(flow.from),
      to: nodes.get(flow.to),
      weight: flow.messages,
      title: `${flow.from} → ${flow.to}: ${count(flow.messages)} corrections`,
    });
  }
  const height = place([...nodes.values()]);
  const width = Math.max(...[...nodes.values()].map((node) => node.x)) + WIDTH + MARGIN;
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
      orient: "auto",
    },
    svg("path", { d: "M0 0L8 4L0 8z" }),
  );
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, style: { maxWidth: `${width}px` } },
    head,
    edges.map(edge),
    [...nodes.values()].map(box),
  );
}
