// One action's provenance record.

import { amendButtons } from "./amend.js";
import { get } from "./api.js";
import { card, h } from "./dom.js";
import { badge, link, moment } from "./format.js";
import { sourcesLink } from "./sources.js";
import { actionName, handlerName, labelLinks, lines, rowLink, value, whyLink, write } from "./values.js";

function execution(run) {
  const sent = (each) =>
    h("div", {}, h("b", {}, each.name), ` for ${each.reference} `, value(each.payload));
  const read = (each) =>
    h(
      "div",
      {},
      rowLink(each.table, each.key),
      " ",
      value(each.fields),
      each.cited && h("small", {}, " cited"),
    );
  const entry = (term, content) =>
    content.length > 0 && [h("dt", {}, term), h("dd", {}, lines(content))];
  return h(
    "dl",
    {},
    entry("Outcome", [`${run.outcome} ${run.answer}`]),
    entry(
      "Input",
      run.input === undefined ? [] : [h("pre", {}, JSON.stringify(run.input, null, 2))],
    ),
    entry("Read", run.reads.map(read)),
    entry("Wrote", run.writes.map(write)),
    entry("Called", run.calls.map(sent)),
    entry("Outside", run.outside.map(sent)),
  );
}

export async function actionPage(page, { id }) {
  const { action, version, via, parent, first, repairs } = await get(
    `actions/${encodeURIComponent(id)}`,
  );
  const repaired = (each) =>
    card(
      [
        `Repair ${each.repair} `,
        badge(each.status),
        each.decision && ` by a decision to ${each.decision}`,
        " ",
        whyLink(id, each.repair),
      ],
      execution(each.run),
    );
  return h(
    "div.medium.stack",
    {},
    h("h1", {}, `${action.service} · ${handlerName(action.handler)}`),
    h(
      "p.lead",
      {},
      `Action ${action.id}, version ${version}, for ${action.key} at ${moment(action.atMicros)}. `,
      action.principal && [
        "Requested by ",
        h("a", { href: link("agent", { name: action.principal }) }, action.principal),
        labelLinks(action),
        via.length > 0 && ` through ${via.join(", ")}`,
        ".",
      ],
      parent && [
        "Caused by ",
        h("a", { href: link("action", { id: parent }) }, `action ${parent}`),
        ".",
      ],
      " ",
      sourcesLink({ action: id }),
    ),
    amendButtons(action, (repairs.findLast((each) => each.run.input)?.run ?? first)?.input),
    first && card("As it first ran", execution(first)),
    repairs.map(repaired),
  );
}
