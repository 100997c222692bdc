// The list of repairs.

import { get } from "./api.js";
import { followListings, h, pager, table } from "./dom.js";
import { badge, count, link, repairTitle, sum, time } from "./format.js";
import { total } from "./graph.js";

const PAGE = 25;

function row(repair) {
  const handlers = repair.partitions.flatMap((share) => Object.values(share.tally.actions));
  const [order] = repair.orders;
  const later = repair.reversals.map((each) => each.repair).join(", ");
  const remarks = [
    repair.questions.some((each) => each.kind === "unseen-readers") && "not all traced",
    later && `changed by ${later}`,
  ].filter(Boolean);
  return h(
    "tr",
    {},
    h("td.number", {}, String(repair.id)),
    h("td", {}, h("a", { href: link("repair", { id: repair.id }) }, repairTitle(repair))),
    h("td", {}, badge(repair.state), remarks.length > 0 && h("small", {}, ` ${remarks.join(", ")}`)),
    h("td.number", {}, count(sum(handlers, total))),
    h("td", {}, time(repair.createdMicros)),
    h("td", {}, order && [order.reason, h("small", {}, ` ${order.principal}`)]),
  );
}

export function repairsPage(page) {
  followListings(page);
  const load = async (before) => {
    const { repairs: items } = await get("repairs", { before, limit: PAGE });
    return { items, next: items.length === PAGE && items.at(-1).id };
  };
  const draw = (items) =>
    table(["#No.", "Repair", "State", "#Actions", "Ordered", "Reason"], items.map(row));
  const none = [
    "Nothing has been repaired. To start, ",
    h("a", { href: link("agents") }, "find the agent"),
    ".",
  ];
  const others = [
    h("a", { href: link("amend") }, "Amend chosen actions"),
    h("a", { href: link("patch") }, "Patch a handler"),
    h("a", { href: link("declarations") }, "Declarations"),
  ];
  return [
    h("div.spread", {}, h("h1", {}, "Repairs"), h("div.buttons", {}, others)),
    h("section.card", {}, pager(load, draw, none)),
  ];
}
