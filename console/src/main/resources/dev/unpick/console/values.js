// Actions and their values, before and after.

import { isObject, session } from "./api.js";
import { h } from "./dom.js";
import { link } from "./format.js";

const LONGEST = 160;
const MOST_LINES = 8;

export const isErased = (json) => JSON.stringify(json) === '{"erased":true}';

export function value(json, tag = "span") {
  if (json === undefined) return h(`${tag}.value.absent`, {}, "nothing");
  if (isErased(json)) return h(`${tag}.value.absent`, {}, "(erased)");
  const text = JSON.stringify(json);
  const long = text.length > LONGEST;
  return h(
    `${tag}.value`,
    { title: long && text.slice(0, 4000) },
    long ? `${text.slice(0, LONGEST)}…` : text,
  );
}

/** A document's leaves, as pairs of a path and a value. */
export function leaves(json, path = []) {
  return isObject(json)
    ? Object.entries(json).flatMap(([name, inner]) => leaves(inner, [...path, name]))
    : [[path, json]];
}

const line = (name, ...values) =>
  h("div.change", {}, h("span.name", {}, name), h("span.values", {}, values));
const arrow = (before, after) => [before, h("span.arrow", { "aria-label": "becomes" }, "→"), after];

export function rowLink(qualifiedTable, key, field) {
  const [service, table] = qualifiedTable.split(".");
  return h(
    "a.quiet",
    { href: link("rows", { service, table, key, field }), title: "History" },
    `${table} ${key}`,
    field && h("b", {}, ` ${field}`),
  );
}

const isAnswer = (change) => change.table.endsWith(".$answer");

function cellValue(change, json, tag) {
  if (json?.unknown && isAnswer(change)) return h(`${tag}.value.word`, {}, "not shown");
  if (json?.unknown) return h(`${tag}.value.word`, {}, "its earlier value");
  if (change.field === "$exists") return h(`${tag}.value.word`, {}, json ? "exists" : "no row");
  if (change.delta && json === 0) return h(`${tag}.value.word`, {}, "no change");
  if (change.delta) return h(`${tag}.value`, {}, `${json < 0 ? "" : "+"}${JSON.stringify(json)}`);
  return value(json, tag);
}

const cellName = (change) =>
  isAnswer(change)
    ? `the answer of action ${change.key}`
    : rowLink(change.table, change.key, change.field === "$exists" ? null : change.field);

/** A wrong value and the right one. */
export function correction(change) {
  return line(
    cellName(change),
    arrow(cellValue(change, change.before, "del"), cellValue(change, change.after, "ins")),
  );
}

/** An ordinary write, which passes no judgement on either value. */
export function write(change) {
  const after = cellValue(change, change.after, "strong");
  return line(
    cellName(change),
    change.delta || change.before === undefined
      ? after
      : arrow(cellValue(change, change.before, "span"), after),
  );
}

export const member = (each) =>
  line(
    ["input ", h("b", {}, each.name)],
    arrow(value(each.before, "del"), value(each.after, "ins")),
  );

/** The members in which two payloads differ, or the one payload that there is. */
export function payloads(before, after) {
  const sides = [before, after].map(
    (side) =>
      new Map(side === undefined ? [] : leaves(side).map(([path, leaf]) => [path.join("."), leaf])),
  );
  const names = [...new Set(sides.flatMap((side) => [...side.keys()]))];
  const differing = names.filter(
    (name) => JSON.stringify(sides[0].get(name)) !== JSON.stringify(sides[1].get(name)),
  );
  return differing.map((name) => {
    const [wrong, right] = [value(sides[0].get(name), "del"), value(sides[1].get(name), "ins")];
    return line(
      h("b", {}, name),
      before === undefined ? right : after === undefined ? wrong : arrow(wrong, right),
    );
  });
}

function message(kind, each) {
  const fate =
    each.before === undefined
      ? "is new"
      : each.after === undefined
        ? "is withdrawn"
        : "is corrected";
  const summary = h(
    "summary",
    {},
    `${kind} `,
    h("b", {}, each.name),
    ` for ${each.reference} ${fate}`,
  );
  return h("details.message", {}, summary, payloads(each.before, each.after));
}

/** Folds a long list of lines. */
export function lines(all) {
  const more = all.slice(MOST_LINES);
  return h(
    "div.changes",
    {},
    all.slice(0, MOST_LINES),
    more.length > 0 && h("details", {}, h("summary", {}, `${more.length} more`), more),
  );
}

/** `ifSame` stands in for a difference that is empty. */
export function diff(difference, ifSame = h("small", {}, "It comes out the same.")) {
  const all = [
    ...difference.cells.map(correction),
    ...difference.outside.map((each) => message("outside effect", each)),
    ...difference.calls.map((each) => message("call", each)),
  ];
  return all.length > 0
    ? [lines(all), difference.cut && h("small", {}, "More differs. A repair's Actions tab has all.")]
    : difference.input.length > 0
      ? lines(difference.input.map(member))
      : ifSame;
}

/** What a repair made of an action. One that awaits a decision may have changed values too. */
export const outcomeOf = ({ note, diff: difference, resolution }) =>
  note || resolution
    ? [note && h("p.note", {}, note), difference ? diff(difference, null) : null, resolution && settled(resolution)]
    : diff(difference);

/** Its status is that of the later repair which ended its wait for a decision. */
const settled = ({ repair, diff: difference }) => [
  h("p.note", {}, "Settled in ", h("a", { href: link("repair", { id: repair }) }, `repair ${repair}`), "."),
  difference ? diff(difference, null) : null,
];

/** Only those who may inspect can open the pages of actions and agents. */
const pageLink = (tag, href, text) => (session.mayInspect ? h(tag, { href }, text) : text);

export const handlerName = (handler) => (handler === "$edit" ? "direct edit" : handler);

export const labelLinks = ({ labels }) =>
  labels.map((name) => [" ", pageLink("a.quiet", link("agent", { name }), name)]);

export function actionName(action) {
  return h(
    "span.action",
    {},
    pageLink("a", link("action", { id: action.id }), `${action.service} · ${handlerName(action.handler)}`),
    h(
      "small",
      {},
      action.key,
      action.principal && [
        " by ",
        pageLink("a.quiet", link("agent", { name: action.principal }), action.principal),
        labelLinks(action),
      ],
    ),
  );
}

export const whyLink = (action, repair) =>
  h("a.why", { href: link("why", { action, repair }) }, "Why?");
