// The tabs that list what a repair does.

import { get } from "./api.js";
import { empty, form, h, pager, problem, put, select, table } from "./dom.js";
import { badge, count, isStopped, plural, time, words } from "./format.js";
import { total } from "./graph.js";
import { remember } from "./place.js";
import { actionName, handlerName, lines, outcomeOf, payloads, whyLink } from "./values.js";

/** Offered among the statuses, though it is a filter of its own. */
export const WOULD_SUCCEED = "refused-but-would-have-succeeded";

const PAGE = 25;
const STATUSES = ["undone", "re-executed", "kept", "awaiting-decision"];

export const statusOf = (item) =>
  item.planned
    ? badge(
        item.planned,
        `will be ${words(item.planned)}`.replace("will be awaiting", "will await a"),
      )
    : badge(item.status);

function actionRow(item, repair) {
  return h(
    "tr",
    {},
    h("td", {}, time(item.action.atMicros)),
    h("td", {}, actionName(item.action)),
    h("td", {}, statusOf(item)),
    h("td.wide", {}, outcomeOf(item)),
    h("td", {}, whyLink(item.action.id, repair)),
  );
}

const actionTable = (items, repair) =>
  table(
    ["Time", "Action", "Status", "Before → after", ""],
    items.map((item) => actionRow(item, repair)),
  );

/** `summary` is the promise of one. */
export function examplesTab(summary, showAll) {
  const element = h("div.stack", {}, empty("Loading…"));
  const section = ({ service, handlers, examples }, repair) => {
    const counts = Object.entries(handlers).map(
      ([name, each]) => `${count(total(each))} ${handlerName(name)}`,
    );
    const heading = h(
      "div.title",
      {},
      h("h3", {}, service),
      h("small", {}, counts.join(" · ")),
      h("button.link", { onclick: () => showAll(service) }, "List all"),
    );
    return h("div.examples", {}, heading, examples.length > 0 && actionTable(examples, repair));
  };
  summary.then(
    ({ repair, services, withoutExamples }) =>
      put(
        element,
        withoutExamples.length > 0 &&
          h("p.banner.warn", {}, `No answer from ${withoutExamples.join(", ")}.`),
        services.length > 0
          ? services.map((each) => section(each, repair.id))
          : empty("No action is affected so far."),
      ),
    (error) => put(element, problem(error)),
  );
  return element;
}

/** Filters above a listing. `names` gives the handlers or kinds of one service. */
function filtered({ services, chosen, names, noun, statuses }, list) {
  const [body, nameBox] = [h("div"), h("span")];
  const filter = () => ({
    service: service.value,
    handler: nameBox.firstChild.value,
    status: status.value,
  });
  const reload = () => put(body, list(filter(), JSON.stringify([noun, filter()])));
  const changeService = () => {
    const matching = services.filter((each) => !service.value || each.service === service.value);
    const options = [...new Set(matching.flatMap(names))].map((name) => [name, handlerName(name)]);
    put(
      nameBox,
      select(
        { "aria-label": noun, onchange: reload },
        [["", `Every ${noun}`], ...options],
        chosen.handler,
      ),
    );
    reload();
  };
  const service = select(
    { "aria-label": "service", onchange: changeService },
    [["", "Every service"], ...services.map((each) => each.service)],
    chosen.service,
  );
  const status = select(
    { "aria-label": "status", onchange: reload },
    [["", "Every status"], ...statuses.map((name) => [name, words(name)])],
    chosen.status,
  );
  changeService();
  return [
    h(
      "div.inline",
      { onchange: () => remember("filter", filter()) },
      service,
      nameBox,
      status,
      h("button", { onclick: reload }, "Refresh"),
    ),
    body,
  ];
}

export function actionsTab({ repair, services }, chosen) {
  return filtered(
    {
      services,
      chosen,
      names: (each) => Object.keys(each.handlers),
      noun: "handler",
      statuses: [...STATUSES, WOULD_SUCCEED],
    },
    (filter, name) =>
      pager(
        (cursor) =>
          get(`repairs/${repair.id}/effects`, {
            ...filter,
            ...(filter.status === WOULD_SUCCEED && { status: null, wouldSucceed: true }),
            detail: true,
            cursor,
            limit: PAGE,
          }),
        (items) => actionTable(items, repair.id),
        "No action matches.",
        name,
      ),
  );
}

function outsideRow(effect, repair) {
  return h(
    "tr",
    {},
    h(
      "td",
      {},
      h("span.action", {}, `${effect.service} · ${effect.kind}`, h("small", {}, effect.reference)),
    ),
    h("td", {}, statusOf(effect)),
    h(
      "td.wide",
      {},
      effect.note && h("p.note", {}, effect.note),
      lines(payloads(effect.sent, effect.right)),
    ),
    h("td", {}, whyLink(effect.action, repair)),
  );
}

export function outsideTab({ repair, services }, chosen) {
  const sending = services.filter((each) => Object.keys(each.outside).length > 0);
  if (sending.length === 0) return empty("Nothing goes to the outside world.");
  const kinds = sending.flatMap(({ service, outside }) =>
    Object.entries(outside).map(([kind, each]) =>
      h(
        "tr",
        {},
        h("td.wide", {}, `${service} · ${kind}`),
        [each.compensated, each.sent, each.dropped, each.awaitingDecision].map((number) =>
          h("td.number", {}, count(number)),
        ),
      ),
    ),
  );
  const draw = (items) =>
    table(
      ["Effect", "Status", "Sent → right", ""],
      items.map((item) => outsideRow(item, repair.id)),
    );
  return [
    table(["Kind", "#Compensated", "#Sent anew", "#Never sent", "#For a person"], kinds),
    (repair.doneMicros > 0 || isStopped(repair)) &&
      h("small", {}, "That is how they were judged when drafted. The list shows how they stand now."),
    filtered(
      {
        services: sending,
        chosen,
        names: (each) => Object.keys(each.outside),
        noun: "kind",
        statuses: ["pending", "compensated", ...STATUSES],
      },
      (filter, name) =>
        pager(
          (cursor) => get(`repairs/${repair.id}/outside`, { ...filter, cursor, limit: PAGE }),
          draw,
          "No outside effect matches.",
          name,
        ),
    ),
  ];
}

export function recordTab({ repair, verdicts }) {
  const row = (order) =>
    h(
      "tr",
      {},
      h("td", {}, time(order.atMicros)),
      h("td", {}, order.command),
      h("td", {}, order.principal),
      h("td.wide", {}, order.reason),
    );
  return [
    table(["Time", "Order", "By", "Reason"], repair.orders.map(row)),
    verdicts > 0 && h("p", {}, `It carries ${plural(verdicts, "decision")}.`),
    h(
      "small",
      {},
      "For the whole audit report, run ",
      h("code", {}, `unpick export audit ${repair.id} audit.jsonl`),
      ".",
    ),
  ];
}
