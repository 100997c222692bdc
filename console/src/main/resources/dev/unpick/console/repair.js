// One repair: its plan, its progress and its result.

import { get, post, session } from "./api.js";
import { decisionInbox } from "./decisions.js";
import { card, confirmWithReason, empty, field, h, put, region, table } from "./dom.js";
import { actionsTab, examplesTab, outsideTab, recordTab } from "./effects.js";
import { badge, count, duration, link, moment, plural, repairTitle, words } from "./format.js";
import { damageGraph, statusBar } from "./graph.js";
import { liveTraffic } from "./live.js";

const isPlan = (repair) => ["drafting", "planned"].includes(repair.state);
const revocations = (repair) => repair.rulings.filter((ruling) => ruling["@type"] === "Revoke");
const total = (actions) => actions.undone + actions.reExecuted + actions.awaitingDecision;

function apply({ repair, actions, outsideCount }) {
  // A plan follows live traffic, so the limit leaves room for a little growth.
  const limit = h("input", {
    name: "limit",
    type: "number",
    min: 0,
    required: true,
    value: Math.ceil(outsideCount * 1.1) + 10,
  });
  const body = [
    h(
      "p",
      {},
      `This undoes ${plural(actions.undone, "action")} and re-executes ${count(actions.reExecuted)}. It sends or compensates ${plural(outsideCount, "outside effect")}, which cannot be called back. Live traffic goes on.`,
    ),
    field("Most outside effects", limit, "If the repair outgrows this, it pauses and asks again."),
  ];
  confirmWithReason(
    { title: `Apply plan ${repair.id}`, body, verb: "Apply", reason: repair.orders[0].reason },
    (reason, key) =>
      post(`repairs/${repair.id}/apply`, { reason, outsideLimit: limit.valueAsNumber }, key),
  );
}

function discard(repair) {
  const body = h(
    "p",
    {},
    "No data changes, and outside effects that the plan held back are sent. The agent stays blocked until you reinstate it.",
  );
  confirmWithReason({ title: `Discard plan ${repair.id}`, body, verb: "Discard" }, (reason, key) =>
    post(`repairs/${repair.id}/discard`, { reason }, key),
  );
}

function reinstate(principal) {
  const body = h(
    "p",
    {},
    "This drafts a plan that brings its work back. It is unblocked once you have applied that plan.",
  );
  confirmWithReason(
    { title: `Reinstate ${principal}`, body, verb: "Draft the plan" },
    async (reason, key) => {
      location.hash = link("repair", {
        id: (await post("reinstatements", { principal, reason, apply: false }, key)).id,
      });
    },
  );
}

function commands(state, principals, latest) {
  const button = (tag, label, onclick, disabled) => h(tag, { onclick, disabled }, label);
  if (!session.mayOperate || state === "applying") return null;
  if (state === "needs-approval")
    return button("button.primary", "Raise the limit…", () => apply(latest()));
  if (state === "done" || state === "discarded")
    return principals.map((name) => button("button", `Reinstate ${name}…`, () => reinstate(name)));
  return [
    button("button", "Discard…", () => discard(latest().repair)),
    button("button.primary", "Apply plan…", () => apply(latest()), state !== "planned"),
  ];
}

function story({ repair, actions, outsideCount }) {
  const approval = repair.orders.findLast((order) => order.command === "apply") ?? repair.orders[0];
  switch (repair.state) {
    case "waiting":
      return "Another repair is being applied. This one is drafted as soon as that is done.";
    case "drafting":
      return "Working out the damage. Nothing has changed.";
    case "planned":
      return total(actions) === 0
        ? "The plan is empty: no retained action is affected."
        : "The plan is ready, and follows live traffic while you read it. Nothing has changed yet.";
    case "applying":
      return "Applying. Everything behind the frontier is final.";
    case "needs-approval":
      return `Paused: it needs ${plural(outsideCount, "outside effect")}, and ${count(repair.outsideLimit)} were approved. What is published stands.`;
    case "done":
      return `Every stored value was right ${duration(repair.doneMicros - approval.atMicros)} after approval. ${repair.settled ? "Every compensation has been answered." : "Compensations are still going out."}`;
    default:
      return "Discarded. It changed nothing.";
  }
}

function warnings(repair) {
  const banner = (text) => h("p.banner.warn", {}, text);
  return [
    repair.notBlocked.length > 0 &&
      banner(
        `Not yet blocked in ${repair.notBlocked.join(", ")}. Whatever slips in there is repaired with the rest.`,
      ),
    repair.expiredBeforeMicros > 0 &&
      banner(
        `History before ${moment(repair.expiredBeforeMicros)} has expired. Anything older is not repaired.`,
      ),
  ];
}

function tiles({ actions, outsideCount, wouldSucceed }) {
  const tile = (kind, number, label) =>
    h(`div.tile.${kind}`, {}, h("strong", {}, count(number)), label);
  return [
    tile("undone", actions.undone, "undone"),
    tile("re-executed", actions.reExecuted, "re-executed"),
    tile("compensated", outsideCount, "to the outside world"),
    tile("awaiting-decision", actions.awaitingDecision, "for a person to decide"),
    wouldSucceed > 0 && tile("pending", wouldSucceed, "refused, but would have succeeded"),
  ];
}

function progress({ repair, services }, began) {
  const done = repair.state === "done";
  const end = done ? repair.doneMicros : Math.max(Date.now() * 1000, repair.createdMicros);
  const frontier = done ? end : Math.min(Math.max(repair.frontierMicros, began), end);
  const row = (each) =>
    h(
      "tr",
      {},
      h("td", {}, each.service),
      h("td.wide", {}, statusBar(each.actions, each.published)),
      h("td.number", {}, `${count(each.published)} of ${count(total(each.actions))}`),
    );
  return [
    h("progress", { value: frontier - began, max: end - began || 1, "aria-label": "Frontier" }),
    h(
      "div.spread",
      {},
      h("small", {}, moment(began)),
      h(
        "b",
        {},
        done
          ? "All final"
          : `${repair.state === "drafting" ? "Drafted" : "Final"} up to ${moment(frontier)}`,
      ),
      h("small", {}, done ? moment(end) : "now"),
    ),
    services.length > 0 && table(["Service", "", "#Published"], services.map(row)),
    !done &&
      repair.holdingUp.length > 0 &&
      h(
        "p.holdup",
        {},
        "Waiting for ",
        repair.holdingUp
          .slice(0, 4)
          .map((each) => h("span", {}, h("b", {}, each.partition), ` ${each.why}. `)),
      ),
    repair.fences > 0 &&
      h(
        "small",
        {},
        `Writes to rows under repair were briefly refused ${plural(repair.fences, "time")}.`,
      ),
  ];
}

function compensations(counts) {
  const row = ({ service, kind, statuses }) =>
    h("tr", {}, h("td", {}, `${service} · ${kind}`), h("td.wide", {}, h("div.chips", {}, Object.entries(statuses).map(([status, number]) => badge(status, `${count(number)} ${words(status)}`)))));
  return counts.length > 0 && h("div.outside-counts", {}, table(["Outside", ""], counts.map(row)));
}

function tabs(latest) {
  const body = h("div.tab-body");
  const id = latest().repair.id;
  const all = {
    Examples: () => examplesTab(id, (service) => show("Actions", service)),
    Actions: (service) => actionsTab(latest(), service),
    "Outside effects": () => outsideTab(latest()),
    Decisions: () =>
      latest().repair.state === "discarded"
        ? empty("A discarded plan asks nothing.")
        : decisionInbox(isPlan(latest().repair) ? id : undefined),
    Record: () => recordTab(latest()),
  };
  const buttons = Object.keys(all).map((name) =>
    h("button", { role: "tab", onclick: () => show(name) }, name),
  );
  let current = ["Examples"];
  const show = (name, argument) => {
    current = [name, argument];
    for (const button of buttons) button.ariaSelected = String(button.textContent === name);
    put(body, all[name](argument));
  };
  const element = h("section.card", {}, h("div.tabs", { role: "tablist" }, buttons), body);
  return Object.assign(element, { show, refresh: () => show(...current) });
}

export async function repairPage(page, { id }) {
  let summary = await get(`repairs/${id}/summary`);
  let examples = summary.services.flatMap((each) => each.examples);
  const latest = () => summary;
  const details = tabs(latest);
  const open = (...tab) => {
    details.show(...tab);
    details.scrollIntoView({ behavior: "smooth" });
  };
  const [state, buttons] = [
    region("span", badge),
    region("div.buttons", (...data) => commands(...data, latest)),
  ];
  const [lead, warned, numbers, frontier] = [
    h("p.lead"),
    h("div.stack"),
    h("div.tiles"),
    h("div.stack"),
  ];
  const graph = region("div.graph", (...data) => damageGraph(...data, open));
  const outside = region("div", compensations);
const progressCard = card("Progress", frontier, outside);
  const draw = () => {
    const { repair } = summary;
    const principals = [...new Set(revocations(repair).map((ruling) => ruling.principal))];
    const entries = examples
      .filter((each) => principals.includes(each.action.principal))
      .map((each) => each.action.service);
    state.show(repair.state);
    buttons.show(repair.state, principals);
    put(lead, story(summary));
    put(warned, warnings(repair));
    put(numbers, tiles(summary));
    graph.show(summary.services, summary.flows, principals, entries);
    progressCard.hidden = ["planned", "waiting", "discarded"].includes(repair.state);
    put(
      frontier,
      progress(
        summary,
        Math.min(repair.createdMicros, ...examples.map((each) => each.action.atMicros)),
      ),
    );
  };
  draw();
  details.refresh();
  page.every(400, async () => {
    const before = summary.repair.state;
    // Examples cost every partition some work, so they are fetched only when the stage changes.
    summary = await get(`repairs/${id}/summary`, { examples: false });
    draw();
    if (summary.repair.state === before && (examples.length > 0 || total(summary.actions) === 0))
      return;
    details.refresh();
    examples = (await get(`repairs/${id}/summary`)).services.flatMap((each) => each.examples);
  });
  page.every(1000, async () => {
  if (summary.published > 0) outside.show(await get(`repairs/${id}/outside/counts`));
});
const ranges = revocations(summary.repair)
    .slice(0, 1)
    .map(
      (each) =>
        `${each.sinceMicros > 0 ? `since ${moment(each.sinceMicros)}` : "all its history"}${each.untilMicros < 2 ** 62 ? ` until ${moment(each.untilMicros)}` : ""}`,
    );
  return [
    h(
      "div.spread",
      {},
      h(
        "div.title",
        {},
        h("h1", {}, repairTitle(summary.repair)),
        state,
        h("small", {}, [`Repair ${id}`, ...ranges].join(" · ")),
      ),
      buttons,
    ),
    lead,
    warned,
    numbers,
    card("Where the damage went", graph),
    h("div.pair", {}, progressCard, liveTraffic(page)),
    details,
  ];
}
