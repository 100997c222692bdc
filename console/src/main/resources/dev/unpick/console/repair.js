// One repair: its plan, its progress and its result.

import { get } from "./api.js";
import { reversalBanner } from "./audit.js";
import { compensations } from "./compensations.js";
import { decisionsTab, followDecisions } from "./decisions.js";
import { card, empty, followListings, h, put, region, table } from "./dom.js";
import { actionsTab, examplesTab, outsideTab, recordTab, WOULD_SUCCEED } from "./effects.js";
import {
  badge,
  count,
  duration,
  isStopped,
  link,
  moment,
  plural,
  reopening,
  repairTitle,
  sum,
} from "./format.js";
import { damageGraph, statusBar, total } from "./graph.js";
import { liveTraffic } from "./live.js";
import { moneyTab } from "./money.js";
import { commands, revocations } from "./orders.js";
import { holdScroll, recall, remember } from "./place.js";
import { questionBanners } from "./questions.js";

const MOST_HOLDERS = 4;
const MOST_LINKS = 20;

/** Where a partition stops counting its open decisions. */
const MOST_COUNTED = 10_000;

function outageNote({ state, outage: { absent, heldFields, sealed } }) {
  const writes = sealed ? " Services keep restarting, so writes that read wrong values wait." : "";
  const away = `${absent.join(", ")} ${absent.length === 1 ? "is" : "are"} silent, so the counts may grow.${writes}`;
  if (["drafting", "planned"].includes(state)) return `${away} You can apply the plan meanwhile.`;
  if (!heldFields) return `${away} Nothing is being published meanwhile.`;
  const held = heldFields.length > 0 ? `, and perhaps ${heldFields.join(", ")}` : "";
  return `${away} Their own rows wait, as do outside effects${held}. All else is published meanwhile.`;
}

function story({ repair, actions }) {
  // A later one has only approved its outside effects.
  const approves = ({ command, atMicros }) => command === "apply" && atMicros <= repair.doneMicros;
  const approval = repair.orders.findLast(approves) ?? repair.orders[0];
  switch (repair.state) {
    case "waiting":
      return repair.turn?.text ?? "It waits its turn, behind other open plans.";
    case "drafting":
      return "Working out the damage. Nothing has changed.";
    case "planned":
      return total(actions) === 0
        ? "The plan is empty: no retained action is affected."
        : "The plan is ready, and follows live traffic while you read it. Nothing has changed yet.";
    case "applying":
      return "Applying. A row is right once its actions are published, and until then it may be wrong.";
    case "needs-approval":
      return repair.next.need;
    case "stopping":
      return "Stopping. Its outside effects wait, while its changes are being taken back.";
    case "stopped":
      return "Stopped. A later repair has taken its changes back.";
    case "done":
      if (approval.command === "lost") return approval.reason;
      if (repair.reversals.length > 0) return "Done, and changed since. This page shows what it did then.";
      return `Every stored value was right ${duration(repair.doneMicros - approval.atMicros)} after approval. ${repair.settled ? "Every compensation has been answered, or waits for a person." : "Compensations are still going out."}`;
    default:
      return "Discarded. It changed nothing.";
  }
}

function warnings({ repair, relapses, services, withoutExamples }, others) {
  const banner = (text) => h("p.banner.warn", {}, text);
  const reopened = reopening(repair);
  const last = repair.orders.at(-1);
  return [
    ["lapse", "discard"].includes(last.command) && last.principal.startsWith("$") && banner(last.reason),
    repair.reversals.map(reversalBanner),
    repair.needed &&
      repair.followUps.length > 0 &&
      h(
        "p.note",
        {},
        "What it has caused is listed in its follow-ups:",
        repair.followUps.slice(-MOST_LINKS).map((id) => [" ", h("a", { href: link("repair", { id }) }, String(id))]),
      ),
    others.map((other) =>
      h(
        "p.banner.warn",
        {},
        "Outside effects that are pending here may wait for ",
        h("a", { href: link("repair", { id: other }) }, `repair ${other}`),
        ", which needs approval.",
      ),
    ),
    repair.next.approvals && banner(repair.next.approvals),
    ...services.map(({ blindSpot }) => blindSpot && banner(blindSpot)),
    reopened?.left > 0 &&
      banner(
        `${plural(reopened.left, "decision")} of repair ${reopened.repair} cannot be taken back, and still stand${+reopened.left === 1 ? "s" : ""}.`,
      ),
    repair.notBlocked.length > 0 &&
      banner(
        `Not yet blocked in ${repair.notBlocked.join(", ")}. Whatever slips in there is repaired with the rest.`,
      ),
    repair.doneMicros > 0 &&
      withoutExamples.length > 0 &&
      banner(`No answer from ${withoutExamples.join(", ")}, so the counts may lack later decisions.`),
    repair.outage && banner(outageNote(repair)),
    repair.turn?.reason === "overtakes" && h("p.banner", {}, repair.turn.text),
    repair.secondApproval &&
      last.command !== "lapse" &&
      banner(`${repair.secondApproval}, so two operators must apply it.`),
    relapses > 0 &&
      !["done", "discarded", "stopping", "stopped"].includes(repair.state) &&
      banner(
        `It would return ${plural(relapses, "action")} in doubt to values that had been put right. That, and its outside effects, need a second approval.`,
      ),
    repair.expiredBeforeMicros > 0 &&
      banner(
        `History before ${moment(repair.expiredBeforeMicros)} has expired. Anything older is not repaired.`,
      ),
  ];
}

/** A repair's own count is of what it once asked, so after it only the open ones are worth showing. */
function questions({ repair, actions, services }, backlogs) {
  if (repair.state === "discarded") return ["0", "left to a person"];
  if (repair.doneMicros === 0) {
    const outside = services.flatMap((each) => Object.values(each.outside));
    const asked = actions.awaitingDecision + sum(outside, (each) => each.awaitingDecision);
    return [count(asked), "left to a person"];
  }
  const counts = backlogs?.partitions.map((each) => each.decisions.count);
  const whole = backlogs?.unavailable.length === 0 && counts.every((each) => each < MOST_COUNTED);
  const number = counts ? count(sum(counts, (each) => each)) + (whole ? "" : "+") : "…";
  return [number, "to decide now, from any repair"];
}

/** Once a repair has ended, its outside effects are those of its listing. */
function outsideTile({ repair, outsideCount, published }, statuses) {
  if (isStopped(repair)) return [outsideCount, "planned for the outside world"];
  if (repair.doneMicros === 0) return [outsideCount, "to the outside world"];
  if (published === 0) return [0, "outside effects"];
  return [statuses ? sum(statuses, (each) => total(each.statuses)) : "…", "outside effects"];
}

function tiles({ actions, wouldSucceed }, asked, outside, open) {
  const tile = (kind, number, label, ...tab) =>
    h(
      `button.tile.${kind}`,
      { onclick: () => open(...tab) },
      h("strong", {}, typeof number === "string" ? number : count(number)),
      label,
    );
  return [
    tile("undone", actions.undone, "undone", "Actions", { status: "undone" }),
    tile("re-executed", actions.reExecuted, "re-executed", "Actions", { status: "re-executed" }),
    actions.kept > 0 && tile("kept", actions.kept, "kept", "Actions", { status: "kept" }),
    tile("compensated", ...outside, "Outside effects"),
    tile("awaiting-decision", ...asked, "Decisions"),
    wouldSucceed > 0 &&
      tile("pending", wouldSucceed, "wrongly refused", "Actions", { status: WOULD_SUCCEED }),
  ];
}

/** The frontier runs ahead of the rows, and the total grows, so only the end makes the bar full. */
function progress({ repair, actions, published }) {
  const done = repair.doneMicros > 0;
  const found = total(actions);
  const share = done ? 1 : published > 0 ? Math.min(published / found, 0.95) : null;
  const reached =
    repair.frontierMicros > 0 ? `Worked out up to ${moment(repair.frontierMicros)}` : "Starting";
  const holders = repair.holdingUp
    .slice(0, MOST_HOLDERS)
    .map((each) => [h("b", {}, each.partition), ` ${each.why}. `]);
  const ending =
    { stopping: "Published, and about to change back", stopped: "Taken back" }[repair.state] ??
    "All final";
  const others = repair.holdingUp.length - holders.length;
  return [
    h("progress", { value: share, "aria-label": "Published" }),
    h(
      "div.spread",
      {},
      h("b", {}, done ? ending : `${count(published)} of ${count(found)} so far published`),
      h("small", {}, done ? moment(repair.doneMicros) : reached),
    ),
    !done &&
      h(
        "p.holdup",
        {},
        holders.length > 0 ? ["Holding it up: ", holders] : "Nothing holds it up.",
        others > 0 && `And ${count(others)} more.`,
      ),
    repair.fences > 0 &&
      h(
        "small",
        {},
        `Writes to a key under repair were paused ${plural(repair.fences, "time")}.`,
      ),
  ];
}

function publication(services) {
  const row = ({ service, actions, published }) =>
    h(
      "tr",
      {},
      h("td", {}, service),
      h("td.wide", {}, statusBar(actions, published)),
      h("td.number", {}, `${count(published)} of ${count(total(actions))}`),
    );
  return services.length > 0 && table(["Service", "", "#Published"], services.map(row));
}

/** `refresh` fetches the examples anew, which costs every partition some work, and redraws the tab. */
function tabs(latest, onExamples) {
  const body = h("div.tab-body", {}, empty("Loading…"));
  const id = latest().repair.id;
  // A decision makes the plan redraft and the tab redraw, and its confirmation must outlast that.
  const outcome = h("div.outcome");
  const outdated = h(
    "p.banner.warn",
    { hidden: true },
    "The plan has followed live traffic since this was loaded. ",
    h("button.link", { onclick: () => refresh() }, "Load it again"),
  );
  const figures = () => JSON.stringify([latest().actions, latest().outsideCount]);
  let shownFigures;
  const checkAge = () =>
    (outdated.hidden = latest().repair.state !== "planned" || figures() === shownFigures);
  let withExamples;
  const all = {
    Examples: () => examplesTab(withExamples, (service) => show("Actions", { service })),
    Actions: (filter) => actionsTab(latest(), filter),
    "Outside effects": (filter) => outsideTab(latest(), filter),
    Money: () => moneyTab(latest()),
    Decisions: () => [
      outcome,
      decisionsTab(latest(), outcome, () =>
        show("Outside effects", { status: "awaiting-decision" }),
      ),
    ],
    Record: () => recordTab(latest()),
  };
  const buttons = Object.keys(all).map((name) =>
    h("button", { role: "tab", onclick: () => show(name) }, name),
  );
  const draw = () => {
    const name = recall("tab", "Examples");
    for (const button of buttons) button.ariaSelected = String(button.textContent === name);
    holdScroll();
    put(body, all[name](recall("filter", {})));
  };
  const show = (name, filter = {}) => {
    remember("tab", name);
    remember("filter", filter);
    draw();
  };
  const refresh = () => {
    shownFigures = figures();
    checkAge();
    withExamples = get(`repairs/${id}/summary`);
    // The Examples tab reports a failure.
    withExamples.then(
      (full) => onExamples(full.services.flatMap((each) => each.examples)),
      () => {},
    );
    draw();
  };
  const element = h("section.card", {}, h("div.tabs", { role: "tablist" }, buttons), outdated, body);
  return Object.assign(element, { show, refresh, checkAge });
}

function scope(repair) {
  const first = repair.rulings.find((each) => ["Revoke", "Patch"].includes(each["@type"]));
  const since =
    first && (first.sinceMicros > 0 ? `since ${moment(first.sinceMicros)}` : "all its history");
  const until = first?.untilMicros < 2 ** 62 && `until ${moment(first.untilMicros)}`;
  const places = revocations(repair).map(({ only }) =>
    [only?.service, only?.handler, only?.keyPrefix && `keys ${only.keyPrefix}*`]
      .filter(Boolean)
      .join(" "),
  );
  return [`Repair ${repair.id}`, since, until, ...new Set(places)].filter(Boolean).join(" · ");
}

const revokedBy = (repair) => [...new Set(revocations(repair).map((ruling) => ruling.principal))];

/** The parts of the page that follow the repair. `draw` takes a summary and the last examples. */
function overview(page, latest, open) {
  const state = region("span", badge);
  const buttons = region("div.buttons", (...data) => commands(...data, latest));
  const [lead, warned, frontier] = [h("p.lead"), h("div.stack"), h("div.stack")];
  const asked = region("div.stack", (all, isPlan) => questionBanners(all, isPlan && (() => open("Decisions"))));
  const numbers = region("div.tiles", (...data) => tiles(...data, open));
  const graph = region("div.graph", (...data) => damageGraph(...data, open));
  const [published, outside] = [region("div.tall", publication), region("div.tall", compensations)];
  const watch = h(
    "div.pair.watch",
    {},
    card("Progress", frontier, published, outside),
    liveTraffic(page),
  );
  let backlogs;
  let statuses;
  let stalled = [];
  const draw = (summary, examples) => {
    const { repair, services } = summary;
    const principals = revokedBy(repair);
    const actions = examples.map((each) => each.action);
    const entries = actions
      .filter((each) => [each.principal, ...each.labels].some((name) => principals.includes(name)))
      .map((each) => each.service);
    state.show(repair.state);
    const { orders, stopOrdered, revoked, blocked } = repair.next;
    buttons.show({ orders, stopOrdered, revoked, blocked }, repair.state);
    put(lead, story(summary));
    put(warned, warnings(summary, stalled));
    asked.show(repair.questions, ["waiting", "drafting", "planned"].includes(repair.state));
    numbers.show({ ...summary, repair: null }, questions(summary, backlogs), outsideTile(summary, statuses));
    published.show(services);
    graph.show(services, summary.flows, principals, entries);
    // Traffic is sampled while this is hidden, so that it has a "before" once the plan is applied.
    watch.hidden = ["planned", "waiting", "discarded"].includes(repair.state);
    put(frontier, progress(summary));
  };
  const { repair } = latest();
  page.every(1000, async () => {
    if (latest().published === 0) return;
    statuses = await get(`repairs/${repair.id}/outside/counts`);
    outside.show(repair.id, statuses);
    const isPending = latest().repair.state === "done" && statuses.some((each) => each.statuses.pending > 0);
    const later = isPending ? (await get("repairs")).repairs.filter(({ id }) => id > repair.id) : [];
    stalled = later.filter(({ state }) => state === "needs-approval").map(({ id }) => id);
  });
  page.every(1000, async () => {
    if (latest().repair.doneMicros > 0) backlogs = await get("backlogs");
  });
  const title = h(
    "div.title",
    {},
    h("h1", {}, repairTitle(repair)),
    state,
    h("small", {}, scope(repair)),
    h("a", { href: link("audit", { id: repair.id }) }, "Audit"),
  );
  return {
    draw,
    elements: [
      h("div.spread", {}, title, buttons),
      lead,
      warned,
      asked,
      numbers,
      watch,
      card("Where the damage went", graph),
    ],
  };
}

export async function repairPage(page, { id }) {
  // Until the repair ends they need only the coordinator, so the page moves while a partition is down.
  const counts = () => get(`repairs/${id}/summary`, { examples: false });
  let summary = await counts();
  let examples = [];
  const latest = () => summary;
  const details = tabs(latest, (found) => draw(summary, (examples = found)));
  const { draw, elements } = overview(page, latest, (...tab) => {
    details.show(...tab);
    details.scrollIntoView({ behavior: "smooth" });
  });
  draw(summary, examples);
  const stage = () =>
    [summary.repair.state, summary.repair.orders.length, summary.services.length].join();
  let shownStage;
  let due = 0;
  page.every(400, async () => {
    if (performance.now() < due) return;
    const start = performance.now();
    summary = await counts();
    // Afterwards partitions count its answers, which should take only a little of their time.
    due = summary.repair.doneMicros > 0 ? start + 5 * (performance.now() - start) : 0;
    if (page.signal.aborted) return;
    draw(summary, examples);
    if (stage() !== shownStage) details.refresh();
    shownStage = stage();
    details.checkAge();
  });
  followDecisions(page);
  followListings(page);
  return [elements, details];
}
