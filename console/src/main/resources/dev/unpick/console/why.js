// Why something was repaired, as a path from the ruling to it.

import { get } from "./api.js";
import { h } from "./dom.js";
import { statusOf } from "./effects.js";
import { link, time } from "./format.js";
import { actionName, correction, outcomeOf } from "./values.js";

function step({ affected, because, read }) {
  return h(
    `li.${affected.planned ?? affected.status}`,
    {},
    h("div.because", {}, because, read && correction(read)),
    h(
      "div.card",
      {},
      h(
        "div.spread",
        {},
        actionName(affected.action),
        h("div.title", {}, h("small", {}, time(affected.action.atMicros)), statusOf(affected)),
      ),
      outcomeOf(affected),
    ),
  );
}

export async function whyPage(page, { action, ...question }) {
  const why = await get(
    action ? `actions/${encodeURIComponent(action)}/why` : "cells/why",
    question,
  );
  const earlier =
    why.next &&
    h(
      "a",
      { href: link("why", { action: why.next, repair: why.repair }) },
      " Show the steps before these.",
    );
  return h(
    "div.medium.stack",
    {},
    h("h1", {}, "Why was this repaired?"),
    h(
      "p.lead",
      {},
      "From the ruling in ",
      h("a", { href: link("repair", { id: why.repair }) }, `repair ${why.repair}`),
      " down to what you asked about.",
    ),
    h(
      "ol.path",
      {},
      h("li.ruling", {}, h("div.card", {}, why.ruling, earlier)),
      why.steps.toReversed().map(step),
    ),
  );
}
