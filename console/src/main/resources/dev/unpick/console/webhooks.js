// The webhooks, and how their deliveries fare.

import { get, post, session } from "./api.js";
import { card, confirmWithReason, empty, field, h, put, region, table } from "./dom.js";
import { count } from "./format.js";

function add(shown) {
  const name = h("input", { name: "name", required: true, maxlength: 63 });
  const url = h("input", { name: "url", type: "url", required: true });
  const body = [field("Name", name), field("URL", url, "It gets every type of event.")];
  confirmWithReason({ title: "Add a webhook", body, verb: "Add" }, async (reason, key) => {
    const added = await post("webhooks", { name: name.value, url: url.value, reason }, key);
    put(
      shown,
      h("p.banner.good", {}, `Copy the secret of ${added.name} now: `, h("code", {}, added.secret)),
    );
  });
}

function remove(name) {
  const body = h("p", {}, "The events that wait for it are dropped.");
  confirmWithReason({ title: `Remove ${name}`, body, verb: "Remove" }, (reason, key) =>
    post(`webhooks/${name}/remove`, { reason }, key),
  );
}

const row = ({ name, origin, events, delivered, waiting, dropped, failure }) =>
  h(
    "tr",
    {},
    h("td", {}, name),
    h("td", {}, origin, failure && h("p.holdup", {}, failure)),
    h("td", {}, events.join(", ")),
    [delivered, waiting, dropped].map((number) => h("td.number", {}, count(number))),
    h("td", {}, session.mayOperate && h("button", { onclick: () => remove(name) }, "Remove…")),
  );

export function webhooksCard(page) {
  const secret = h("div");
  const list = region("div", (webhooks) =>
    webhooks.length > 0
      ? table(["Webhook", "To", "Events", "#Delivered", "#Waiting", "#Dropped", ""], webhooks.map(row))
      : empty("No other system is told of plans, repairs or decisions."),
  );
  page.every(2000, async () => list.show((await get("webhooks")).webhooks));
  const button = session.mayOperate && h("button", { onclick: () => add(secret) }, "Add a webhook…");
  return card("Webhooks", secret, list, button);
}
