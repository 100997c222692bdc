// Who decided what about a repair's actions, and its audit report as a file.

import { get, getWhole } from "./api.js";
import { card, form, h, pager, table } from "./dom.js";
import { link, time } from "./format.js";
import { value } from "./values.js";

async function all(path, parameters) {
  const items = [];
  let cursor;
  do {
    const page = await getWhole(path, { ...parameters, cursor, limit: 5000 });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor);
  return items;
}

/** The lines that `unpick export audit` writes. */
async function report(id) {
  const actions = await all(`repairs/${id}/effects`, { detail: true });
  const decisions = await all(`repairs/${id}/decisions`);
  const answered = Map.groupBy(
    actions.filter((each) => each.resolution),
    (each) => each.resolution.repair,
  );
  const later = new Map(
    [...answered].map(([repair, own]) => [repair, own.map((each) => each.action.id)]),
  );
  for (const [giver, ids] of [[id, decisions.map((each) => each.action)], ...later])
    for (const { repair } of (await get(`repairs/${giver}`)).reversals)
      later.set(repair, ids.concat(later.get(repair) ?? []));
  const answers = [];
  for (const [repair, own] of [...later].sort(([a], [b]) => a - b)) {
    const ids = new Set(own);
    answers.push((await all(`repairs/${repair}/decisions`)).filter((each) => ids.has(each.action)));
  }
  const lines = (type, items) => items.map((item) => `${JSON.stringify({ [type]: item })}\n`);
  return [
    lines("repair", [await get(`repairs/${id}/summary`)]),
    lines("decision", decisions),
    lines("action", actions),
    lines("decision", answers.flat()),
    lines("outside", await all(`repairs/${id}/outside`)),
  ].flat();
}

const row = ({ action, choice, input, order }) =>
  h(
    "tr",
    {},
    h("td", {}, h("a", { href: link("action", { id: action }) }, action)),
    h("td", {}, choice),
    h("td.wide", {}, input && value(input)),
    h("td", {}, order?.principal),
    h("td", {}, order?.reason),
    h("td", {}, order && time(order.atMicros)),
  );

const verificationRow = ({ micros, principal, detail, reason }) =>
  h(
    "tr",
    {},
    h("td", {}, time(micros)),
    h("td", {}, principal),
    h("td.wide", {}, detail),
    h("td", {}, reason),
  );

export const reversalBanner = ({ repair, what, order }) =>
  h(
    "p.banner.warn",
    {},
    h("a", { href: link("repair", { id: repair }) }, `Repair ${repair}`),
    ` ${what} (`,
    time(order.atMicros),
    ` by ${order.principal}: ${order.reason}).`,
  );

export async function auditPage(page, { id }) {
  const { reversals } = await get(`repairs/${id}`);
  const verifications = (await get(`repairs/${id}/verifications`)).entries;
  const saved = h("p");
  const prepare = async () => {
    const lines = await report(id);
    const href = URL.createObjectURL(new Blob(lines, { type: "application/jsonl" }));
    page.signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    const download = `repair-${id}.jsonl`;
    saved.replaceChildren(h("a", { href, download }, `Save ${download} (${lines.length} lines)`));
  };
  const load = (cursor) => get(`repairs/${id}/decisions`, { cursor, limit: 25 });
  const draw = (items) =>
    table(["Action", "Decision", "New input", "By", "Reason", "Time"], items.map(row));
  return [
    h("h1", {}, "Audit of ", h("a", { href: link("repair", { id }) }, `repair ${id}`)),
    reversals.map(reversalBanner),
    card("Its decisions and amendments", pager(load, draw, "It applies none.")),
    card(
      "Its verifications",
      verifications.length
        ? table(["Time", "By", "Result", "Reason"], verifications.map(verificationRow))
        : h("p", {}, `None is on record. Run unpick verify ${id}.`),
    ),
    card(
      "The whole report",
      h(
        "p",
        {},
        "It also has each action and outside effect, and the later answers to its questions. For a large repair, use unpick export audit.",
      ),
      form("form.inline", prepare, h("button", { type: "submit" }, "Prepare the file")),
      saved,
    ),
  ];
}
