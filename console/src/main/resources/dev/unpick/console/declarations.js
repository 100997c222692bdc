// What each handler declares, beside what it has lately written and called.

import { get } from "./api.js";
import { card, h, table } from "./dom.js";

const MINUTES = 10;

export async function declarationsPage({ signal }) {
  const sinceMicros = (Date.now() - MINUTES * 60_000) * 1000;
  const parts = [];
  let cursor;
  do {
    const page = await get("declarations", { sinceMicros, cursor });
    parts.push(...page.items);
    cursor = page.next;
  } while (cursor && !signal.aborted);
  const cell = (text) => h("td", {}, text);
  const names = (lists) => [...new Set(lists.flat())].sort().join(", ") || "nothing";
  const row = ([name, sums]) =>
    h(
      "tr",
      {},
      cell(name),
      ["writes", "calls"].map((kind) => [
        cell(sums[0].declared ? names(sums[0].declared[kind]) : "anything"),
        cell(names(sums.map(({ seen }) => seen[kind]))),
      ]),
    );
  const handlers = Object.groupBy(parts, ({ service, handler }) => `${service}.${handler}`);
  return [
    h("h1", {}, "Declarations"),
    h(
      "p.lead",
      {},
      "While a service is down, a repair waits only with what its handlers may reach. For entries in the cluster file, run ",
      h("code", {}, "unpick declarations"),
      ".",
    ),
    card(
      `Handlers, and what they did in the last ${MINUTES} minutes`,
      table(["Handler", "May write", "Wrote", "May call", "Called"], Object.entries(handlers).map(row)),
    ),
  ];
}
