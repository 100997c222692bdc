// The orders to erase keys, and when each one's last byte is gone.

import { get, newKey, post, session } from "./api.js";
import { card, confirmWithReason, empty, field, h, put, region, table } from "./dom.js";
import { count, plural, some, time } from "./format.js";

const listed = (text, separator) =>
  text
    .split(separator)
    .map((each) => each.trim())
    .filter(Boolean);

const droppedRow = (each) =>
  h(
    "tr",
    {},
    h("td", {}, each.key),
    h("td", {}, each.repair > 0 ? `Repair ${each.repair}` : "A decision"),
    h("td", {}, `${each.service}.${each.kind}`),
    h(
      "td.number",
      {},
      Object.entries(each.money)
        .map(([currency, sum]) => `${currency} ${sum.net}`)
        .join(", "),
    ),
  );

/** What the operator must have seen before an order is given. It is empty for most. */
function warnings(order, { dropped, unavailable }) {
  const listLike = order.keys.filter((key) => key.includes(","));
  return [
    listLike.length > 0 &&
      h("p.holdup", {}, `“${listLike[0]}” is taken as one key, with its comma. Put each key on its own line.`),
    dropped.length > 0 && [
      h("p.holdup", {}, `This drops ${plural(dropped.length, "correction")}, which will never be sent.`),
      table(["Key", "Owed by", "Kind", "#Sum"], dropped.map(droppedRow)),
    ],
    unavailable.length > 0 && h("p.holdup", {}, `More may be dropped in ${some(unavailable)}, which did not answer.`),
  ].filter(Boolean);
}

function erase() {
  const places = h("input", { name: "places", required: true });
  const keys = h("textarea", { name: "keys", rows: 5, required: true, spellcheck: false });
  const warned = h("div");
  const body = [
    h("p.banner.bad", {}, "No repair and no restore brings these rows back."),
    field("Where", places, "Services, or an attached database's tables as db.table, with commas between."),
    field("Keys", keys, "One on each line. The reason is kept, so name nobody in it."),
    warned,
  ];
  let seen = "";
  confirmWithReason({ title: "Erase keys", body, verb: "Erase" }, async (reason, key) => {
    const order = { places: listed(places.value, ","), keys: listed(keys.value, "\n"), reason };
    const check = await post("erasures/check", order, newKey());
    const news = JSON.stringify([order.keys, check]);
    const shown = warnings(order, check);
    if (shown.length > 0 && news !== seen) {
      seen = news;
      put(warned, shown);
      throw new Error("Nothing is erased yet. Read the above, and press Erase again to go on.");
    }
    await post("erasures", order, key);
  });
}

const row = (erasure) =>
  h(
    "tr",
    {},
    h("td.number", {}, erasure.id),
    h("td", {}, time(erasure.orderedMicros), h("p", {}, `${erasure.principal}: ${erasure.reason}`)),
    h(
      "td",
      {},
      `${plural(erasure.keys, "key")} in ${erasure.places.join(", ")}`,
      erasure.rowless > 0 && h("p", {}, `A key had no row in a place ${plural(erasure.rowless, "time")}`),
      erasure.refused.map((text) => h("p.holdup", {}, text)),
    ),
    h("td.number", {}, count(erasure.rows)),
    h(
      "td",
      {},
      erasure.state,
      erasure.waitingFor.length > 0 && h("p.holdup", {}, `Waits for ${erasure.waitingFor.join(", ")}`),
    ),
    h(
      "td",
      {},
      time(erasure.goneMicros),
      erasure.heldBy && h("p.holdup", {}, `Later, while history is needed by ${erasure.heldBy}`),
    ),
  );

export function erasuresCard(page) {
  const list = region("div", (erasures) =>
    erasures.length > 0
      ? [
          table(["#Erasure", "Ordered", "What", "#Rows deleted", "State", "Last byte gone"], erasures.map(row)),
          h("h3", {}, "Not reached"),
          h(
            "ul",
            {},
            [...new Set(erasures.flatMap((each) => each.unreached))].map((text) => h("li", {}, text)),
          ),
        ]
      : empty("No key has been erased."),
  );
  page.every(2000, async () => list.show((await get("erasures", { limit: 20 })).erasures));
  return card("Latest erasures", list, session.mayOperate && h("button", { onclick: erase }, "Erase keys…"));
}
