// The inbox of decisions: groups with one cause, decided in bulk or one by one.

import { get, post, session } from "./api.js";
import { confirmWithReason, empty, field, h, pager, problem, put, table } from "./dom.js";
import { inputEditor, json } from "./editor.js";
import { holdingsEditor } from "./holdings.js";
import { capital, count, link, plural, sum, time, words } from "./format.js";
import { holdScroll, recall, remember } from "./place.js";
import { openQuestions, questionCard } from "./questions.js";
import { selection } from "./selection.js";
import {
  actionName,
  correction,
  diff,
  handlerName,
  lines,
  member,
  payloads,
  value,
  whyLink,
} from "./values.js";

const PAGE = 10;
const label = (choice, which) =>
  ({ happened: `Mark ${which} as done`, lost: `Mark ${which} as not done`, holds: `Say what stands of ${which}` })[choice] ??
  `${capital(choice)} ${which}`;

/** The box for what a choice about outside effects can be told, if there is any. */
function effectEditor({ choice }, size, example, target) {
  if (choice === "holds") return holdingsEditor(Boolean(target.group));
  const editor = (name, label, hint, read) => {
    const box = h("input", { name });
    return { element: field(label, box, hint), patch: () => (box.value ? read(box) : undefined) };
  };
  if (choice === "send" && example.group.startsWith("receiver-unknown"))
    return editor("receiver", "Where it went", example.detail, (box) => ({ receiver: box.value }));
  if (choice === "send" && size === 1 && /^(key-unknown|maybe-sent)/.test(example.group))
    return editor("key", "The key that it left under", example.detail, (it) => ({ key: it.value }));
  if (choice === "happened" && size === 1)
    return editor("answer", "What its receiver answered", "As JSON, if a handler takes it.", json);
}

/** Confirms a choice for `size` decisions. `target` names them, and `example` is one of them. */
function decide({ plan, sending, decided }, option, size, target, example) {
  const replaces = option.choice === "replace";
  const editor = replaces ? inputEditor(example, { several: size > 1 }) : effectEditor(option, size, example, target);
  const cascade =
    (option.choice === "undo" || (replaces && target.group?.startsWith("wrong-row:"))) &&
    target.group &&
    session.mayOperate &&
    h("input", { name: "cascade", type: "checkbox", onchange: () => put(when, timing()) });
  const timing = () =>
    plan
      ? "This becomes part of the plan. Nothing changes until the plan is applied."
      : cascade?.checked
        ? "This drafts a plan. Nothing changes until you apply it."
        : "This takes effect at once, unless it is large enough to need two operators.";
  const when = h("small", {}, timing());
  const body = [
    h("p", {}, option.consequence),
    cascade &&
      field(
        "Follow the cascade",
        cascade,
        `Also ${option.choice} each new member of this group that this causes. That is drafted as a plan, for you to apply.`,
      ),
    editor && [
      replaces &&
        size > 1 &&
        h(
          "small",
          {},
          "Shown for one of them. Each box that you type into is set in all, and the rest stays as each has it.",
        ),
      editor.element,
    ],
    when,
  ];
  const noun = plural(size, example.effect ? "outside effect" : "action");
  confirmWithReason(
    { title: label(option.choice, noun), body, verb: "Decide" },
    async (reason, key) => {
      const input = editor?.patch();
      const order = {
        choice: option.choice,
        reason,
        plan,
        // An answer is for one effect, named by its id.
        ...(input && option.choice === "happened" ? { ids: [example.id], seen: example.seen } : target),
        input,
        cascade: cascade?.checked || undefined,
      };
      sending();
      const result = await post("decisions", order, key);
      if (order.cascade && !plan) location.hash = link("repair", { id: result.repair });
      else decided(result);
    },
  );
}

function evidence(decision) {
  const part = (title, content) => h("div", {}, h("h4", {}, title), content);
  if (decision.effect) {
    const { sent, right } = decision.effect;
    return h(
      "div.evidence",
      {},
      part("What happened", decision.detail),
      part("Sent → right", lines(payloads(sent, right ?? undefined))),
    );
  }
  const seen = [...decision.reads.map(correction), ...decision.inputChanges.map(member)];
  return h(
    "div.evidence",
    {},
    part("What it saw → what is right", [
      seen.length > 0 && lines(seen),
      h("p.note", {}, decision.detail),
    ]),
    decision.group.startsWith("row-missing")
      ? part("The edit", value(decision.input.fields))
      : part("Kept → if undone", diff(decision.undoing)),
  );
}

function subject(decision, plan) {
  const { action, effect } = decision;
  const name = action
    ? [actionName(action), h("small", {}, time(action.atMicros))]
    : h("span.action", {}, effect.kind, h("small", {}, effect.reference));
  const mayAsk =
    session.mayInspect && (plan ?? decision.repair) > 0;
  return h(
    "div.subject",
    {},
    name,
    mayAsk && whyLink(action?.id ?? effect.action, plan ?? decision.repair),
  );
}

function oneByOne(inbox, group) {
  const ticked = inbox.ticksOf(group.id);
  const chosen = () => [...ticked.values()];
  const page = (cursor) => get("decisions", { plan: inbox.plan, group: group.id, cursor, limit: PAGE });
  // Somebody else may have decided what is ticked, also on another page.
  const load = async (cursor) => {
    const cursors = [...new Set([cursor, ...chosen().map((each) => each.cursor)])];
    const pages = await Promise.all(cursors.map(page));
    const open = new Set(pages.flatMap(({ items }) => items.map(({ id }) => id)));
    for (const { id, cursor: its } of chosen()) if (cursors.includes(its) && !open.has(id)) ticked.delete(id);
    return { ...pages[0], items: pages[0].items.map((each) => ({ ...each, cursor })) };
  };
  const draw = (items) => {
    const act = (option) =>
      decide(
        inbox,
        option,
        chosen().length,
        {
          ids: chosen().map((each) => each.id),
          seen: chosen()
            .map((each) => each.seen)
            .join(","),
        },
        chosen()[0],
      );
    const buttons = group.options.map((option) =>
      h("button", { onclick: () => act(option) }, `${label(option.choice, "selected")}…`),
    );
    const { box, tally } = selection(ticked, (size) =>
      buttons.forEach((button) => (button.disabled = !inbox.mayDecide || size === 0)),
    );
    const row = (each) =>
      h(
        "tr",
        {},
        h("td", {}, box(each.id, each)),
        h("td", {}, subject(each, inbox.plan)),
        h("td.wide", {}, evidence(each)),
      );
    return [h("div.inline", {}, buttons, tally), table(["", "Decision", ""], items.map(row))];
  };
  return pager(load, draw, "All decided.", `page of ${group.id}`);
}

function groupCard(inbox, group) {
  const { example } = group;
  const list = h("div");
  const opened = `${group.id} is open`;
  const choice = (option) =>
    h(
      "div.choice",
      {},
      h(
        "button",
        {
          disabled: !inbox.mayDecide || !example,
          onclick: () =>
            decide(inbox, option, group.count, { group: group.id, seen: group.seen }, example),
        },
        `${label(option.choice, group.count > 1 ? `all ${count(group.count)}` : "it")}…`,
      ),
      h("small", {}, option.consequence),
    );
  return h(
    "article.group",
    {},
    h(
      "div.title",
      {},
      h("strong.count", {}, count(group.count)),
      h("h3", {}, group.question),
      h("small", {}, `${group.service} · ${handlerName(group.handler)} · ${words(group.cause)}`),
    ),
    example && h("div.sample", {}, subject(example, inbox.plan), evidence(example)),
    h("div.choices", {}, group.options.map(choice)),
    group.count > 1 &&
      h(
        "details",
        {
          open: recall(opened, false),
          ontoggle: (event) => put(list, event.target.open && oneByOne(inbox, group)),
        },
        h("summary", { onclick: () => remember(opened, !recall(opened)) }, "Review one by one"),
        list,
      ),
  );
}

/** The open decisions, or those that a plan would ask. What is decided is reported in `outcome`. */
function decisionInbox(outcome, plan) {
  const groups = h("div.stack.inbox", {}, empty("Loading…"));
  let shown;
  const ticks = new Map();
  const ticksOf = (list) => ticks.get(list) ?? ticks.set(list, new Map()).get(list);
  const find = async () =>
    (await Promise.all([get("decisions/groups", { plan }), openQuestions(plan)])).flat();
  const load = async () => draw(await find());
  // Drawing it anew would lose what the operator is pressing.
  const inUse = () => groups.inert || groups.matches(":active");
  groups.update = async () => {
    if (inUse()) return;
    const before = shown;
    const found = await find();
    if (inUse() || shown !== before || JSON.stringify(found) === shown) return;
    holdScroll();
    draw(found);
  };
  const draw = (found) => {
    shown = JSON.stringify(found);
    groups.inert = false;
    put(
      groups,
      found.length > 0
        ? found.map((each) =>
            each.kind
              ? questionCard(each, ticksOf(each.id), plan ? null : () => load().catch(fail))
              : groupCard(inbox, each),
          )
        : empty(plan ? "This plan asks no questions." : "Nothing awaits a decision."),
    );
  };
  const settle = async (repair) => {
    const pause = () => new Promise((resolve) => setTimeout(resolve, 250));
    // Only operators may follow a repair. The others' decisions are small, and soon applied.
    if (!session.mayOperate) return pause().then(pause);
    const busy = ["waiting", "drafting", "applying"];
    let view;
    while (repair && groups.isConnected && busy.includes((view = await get(`repairs/${repair}`)).state))
      await pause();
    const name = (noun) => h("a", { href: link("repair", { id: repair }) }, `${noun} ${repair}`);
    const warn = (...parts) => put(outcome, h("p.banner.warn", { role: "status" }, parts));
    if (view?.state === "planned" && !plan) warn("Nothing changes until two operators apply ", name("plan"), ".");
    if (view?.state === "needs-approval") warn("Decided, but ", name("repair"), ` needs approval. ${view.next.need}`);
  };
  const decided = (result) => {
    const where = result.repair &&
      !plan &&
      session.mayOperate && [
        " ",
        h("a", { href: link("repair", { id: result.repair }) }, `Repair ${result.repair}`),
        " applies it.",
      ];
    put(
      outcome,
      h(
        result.refusal ? "p.banner.bad" : "p.banner.good",
        { role: "status" },
        result.repeated ? "Decided, by an earlier try." : `Decided ${count(result.count)}.`,
        where,
        result.refusal
          ? ` It left ${count(result.remaining)} as it found them. ${result.refusal}`
          : result.remaining > 0 && ` ${count(result.remaining)} did not fit into it: decide again.`,
      ),
    );
    holdScroll();
    ticks.clear();
    groups.inert = true;
    settle(result.repair)
      .then(() => groups.isConnected && load())
      .catch(fail);
  };
  const fail = (error) => {
    shown = null;
    groups.inert = false;
    put(groups, problem(error));
  };
  const inbox = {
    plan,
    ticksOf,
    sending: () => put(outcome),
    decided,
    mayDecide: plan ? session.mayOperate : !["auditor", "on-call"].includes(session.identity.role),
  };
  load().catch(fail);
  return groups;
}

/** Keeps the inbox that a page shows, if any, up to date. */
export const followDecisions = (page) =>
  page.every(3000, () => document.querySelector(".inbox")?.update());

/** A repair's tab. `showOutside` lists the outside effects that it leaves to a person. */
export function decisionsTab({ repair, services }, outcome, showOutside) {
  if (repair.state === "discarded") return empty("A discarded plan asks nothing.");
  if (["waiting", "drafting"].includes(repair.state))
    return empty("The questions come once the plan is ready.");
  if (repair.state !== "planned")
    return [
      h("small", {}, "Everything that is open now, from any repair."),
      decisionInbox(outcome),
    ];
  const outside = sum(
    services.flatMap((each) => Object.values(each.outside)),
    (each) => each.awaitingDecision,
  );
  const list = h("button.link", { onclick: showOutside }, "List them");
  return [
    outside > 0 &&
      h(
        "p.banner.warn",
        {},
        `Once it is applied, you will also be asked about ${plural(outside, "outside effect")}. `,
        list,
      ),
    decisionInbox(outcome, repair.id),
  ];
}

export function decisionsPage(page) {
  followDecisions(page);
  const outcome = h("div.outcome");
  return [
    h("h1", {}, "Decisions"),
    h(
      "p.lead",
      {},
      "What could not be replayed safely keeps its recorded result until somebody decides. Nothing is locked meanwhile.",
    ),
    outcome,
    decisionInbox(outcome),
  ];
}
