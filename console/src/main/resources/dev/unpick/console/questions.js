// What a repair cannot know: a question with a list, which a person reads and then closes.

import { get, post, session } from "./api.js";
import { confirmWithReason, h, pager, put, table } from "./dom.js";
import { badge, count, link, moment, plural, time } from "./format.js";
import { recall, remember } from "./place.js";
import { selection } from "./selection.js";
import { actionName } from "./values.js";

const PAGE = 20;

/** A plan's questions are not among the cluster's until it is published. */
export async function openQuestions(plan) {
  if (!session.mayInspect) return [];
  return plan ? (await get(`repairs/${plan}`)).questions.filter((each) => each.open) : get("questions");
}

function undo(question, actions) {
  const body = h("p", {}, "This drafts a plan. Nothing changes until you apply it.");
  const title = `Undo ${plural(actions.length, "action")}`;
  confirmWithReason({ title, body, verb: "Draft the plan" }, async (reason, key) => {
    const amendments = actions.map((action) => ({ action, undo: true }));
    const order = { amendments, reason: `${reason} (${question.id})` };
    location.hash = link("repair", { id: (await post("amendments", order, key)).id });
  });
}

function close(question, closed) {
  const body = h(
    "p",
    {},
    "You have dealt with all that it lists. No data changes.",
    question.kind === "unseen-readers" && " You accept that other work which read those values is not traced.",
    question.holdsEffects && " The repair's outside effects then go out.",
  );
  confirmWithReason({ title: "Close the question", body, verb: "Close" }, async (reason, key) => {
    await post("questions/close", { question: question.id, seen: question.count, reason }, key);
    closed();
  });
}

function list(question, ticked) {
  const draw = (items) => {
    const onclick = () => undo(question, [...ticked.keys()]);
    const button = h("button", { onclick }, "Undo selected…");
    const { box, tally } = selection(
      ticked,
      (size) => (button.disabled = !session.mayOperate || size === 0),
    );
    const name = ({ action, label }) =>
      label
        ? h("div.subject", {}, actionName(label), h("small", {}, time(label.atMicros)))
        : action && h("a", { href: link("action", { id: action }) }, action);
    const row = (item) =>
      h(
        "tr",
        {},
        h("td", {}, item.label && !item.undone && box(item.action, item)),
        h("td", {}, name(item)),
        h("td.wide", {}, item.likely ? h("b", {}, item.note) : item.note),
        h("td", {}, item.undone && badge("undone")),
      );
    return [h("div.inline", {}, button, tally), table(["", "Action", "", ""], items.map(row))];
  };
  const load = (cursor) => get("questions/items", { question: question.id, cursor, limit: PAGE });
  return pager(load, draw, "Nothing is listed.", `page of ${question.id}`);
}

/** `closed` is called once it has been closed. A plan's has none, since its list may still change. */
export function questionCard(question, ticked, closed) {
  const items = h("div");
  const opened = `${question.id} is open`;
  return h(
    "article.group.question",
    {},
    h(
      "div.title",
      {},
      question.count > 0 && h("strong.count", {}, plural(question.count, question.kind === "fixed-by-hand" ? "counter" : "item")),
      h("h3", {}, question.text),
      h("a", { href: link("repair", { id: question.repair }) }, `Repair ${question.repair}`),
    ),
    question.count > 0 &&
      h(
        "details",
        {
          open: recall(opened, false),
          ontoggle: (event) => put(items, event.target.open && list(question, ticked)),
        },
        h(
          "summary",
          { onclick: () => remember(opened, !recall(opened)) },
          "Read the list",
          question.likely > 0 && `, with the ${count(question.likely)} most likely first`,
        ),
        items,
      ),
    h(
      "div.choice",
      {},
      h(
        "button",
        { disabled: !session.mayOperate || !closed, onclick: () => close(question, closed) },
        "Close the question…",
      ),
      h("small", {}, `${question.advice}.`, !closed && " It can be closed once the plan is applied."),
    ),
  );
}

const closing = ({ open, closings }) => {
  const last = closings.at(-1);
  return open || !last ? "" : `${last.principal} closed this at ${moment(last.atMicros)}: ${last.reason}`;
};

/** A line for a repair's questions, open or closed, that differ only in their subjects. */
export function questionBanners(questions, showPlans) {
  const answer = () =>
    showPlans
      ? h("button.link", { onclick: showPlans }, "Answer this")
      : h("a", { href: link("decisions") }, "Answer this");
  const shown = questions.filter((each) => each.open || closing(each));
  const alike = Map.groupBy(shown, (each) => each.text.replace(each.subject, "") + closing(each));
  return [...alike.values()].map(([first, ...others]) =>
    h(
      first.open || first.kind === "unseen-readers" ? "p.banner.warn" : "p.note", // Closing that traces nothing.
      {},
      `${first.text}. `,
      others.length > 0 && `Likewise ${others.map((each) => each.subject).join(", ")}. `,
      first.open ? answer() : closing(first),
    ),
  );
}
