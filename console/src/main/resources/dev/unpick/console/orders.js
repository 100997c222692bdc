// What an operator can order on the page of a repair.

import { post, session } from "./api.js";
import { confirmWithReason, field, h } from "./dom.js";
import { count, link, plural, some } from "./format.js";
import { costNotes, effectsAndMoney, moneyLimit } from "./money.js";

export const revocations = (repair) => repair.rulings.filter((ruling) => ruling["@type"] === "Revoke");

function apply({ repair, actions }) {
  const { outsideLimit, toApprove, need, approvals } = repair.next;
  const limit = h("input", { name: "limit", type: "number", min: 0, required: true, value: outsideLimit });
  const money = moneyLimit(repair);
  const raises = repair.state === "needs-approval";
  const leaves = effectsAndMoney(toApprove.outside, toApprove.money);
  const body = [
    raises && h("p", {}, need),
    h(
      "p",
      {},
      raises
        ? `This lets ${leaves} go out, which cannot be called back.`
        : `This undoes ${plural(actions.undone, "action")} and re-executes ${count(actions.reExecuted)}. It puts ${plural(actions.awaitingDecision, "action")} to a decision. It sends or compensates ${leaves}, which cannot be called back. Live traffic goes on.`,
    ),
    !raises && costNotes(repair),
    approvals && h("p.note", {}, approvals),
    field("Most outside effects", limit, "In all. If the repair outgrows this, its effects wait and it asks again."),
    money.elements,
  ];
  confirmWithReason(
    {
      title: `${raises ? "Approve the outside effects of repair" : "Apply plan"} ${repair.id}`,
      body,
      verb: raises ? "Approve" : "Apply",
      reason: repair.orders[0].reason,
    },
    (reason, key) =>
      post(
        `repairs/${repair.id}/apply`,
        {
          reason,
          outsideLimit: limit.valueAsNumber,
          moneyLimit: money.value(),
          ordersSeen: repair.orders.length,
          draftSeen: repair.draft,
        },
        key,
      ),
  );
}

const staysBlocked = (repair) =>
  revocations(repair).length > 0 && " The agent stays blocked until you unblock it.";

function discard(repair) {
  const body = h(
    "p",
    {},
    "No data changes, and outside effects that the plan held back are sent.",
    staysBlocked(repair),
  );
  confirmWithReason({ title: `Discard plan ${repair.id}`, body, verb: "Discard" }, (reason, key) =>
    post(`repairs/${repair.id}/discard`, { reason, ordersSeen: repair.orders.length }, key),
  );
}

function stop(repair) {
  const body = h(
    "p",
    {},
    "No more of its outside effects go out. If it has begun to publish, it finishes that, and a new repair then takes its changes back, and its decisions too.",
    staysBlocked(repair),
  );
  confirmWithReason({ title: `Stop repair ${repair.id}`, body, verb: "Stop" }, (reason, key) =>
    post(`repairs/${repair.id}/stop`, { reason }, key),
  );
}

function reinstate(principals) {
  const body = h(
    "p",
    {},
    "This drafts a plan that ends all of its revocations, not only this repair's, and brings all that work back. It is unblocked once you have applied that plan.",
  );
  confirmWithReason(
    { title: `Reinstate ${some(principals)}`, body, verb: "Draft the plan" },
    async (reason, key) => {
      location.hash = link("repair", {
        id: (await post("reinstatements", { principals, reason, apply: false }, key)).id,
      });
    },
  );
}

function unblock(principals) {
  const body = h("p", {}, "It can work again. What was undone stays undone.");
  confirmWithReason({ title: `Unblock ${some(principals)}`, body, verb: "Unblock" }, async (reason, key) => {
    location.hash = link("repair", { id: (await post("unblocks", { principals, reason }, key)).id });
  });
}

function reopen({ repair }) {
  const body = h(
    "p",
    {},
    "What this repair decided awaits a decision again, and amended actions get their own input back. Outside effects follow, which may mean sending them again.",
  );
  confirmWithReason(
    { title: "Take the decisions back", body, verb: "Take back" },
    async (reason, key) => {
      location.hash = link("repair", {
        id: (await post(`repairs/${repair.id}/reopen`, { reason }, key)).repair,
      });
    },
  );
}

/** More principals than this share their buttons. */
const MOST_BUTTONS = 4;

/** One button for each order that the coordinator would take. */
export function commands({ orders, stopOrdered, revoked, blocked }, state, latest) {
  if (!session.mayOperate) return null;
  const button = (tag, label, onclick) => h(tag, { onclick }, label);
  const offer = (order, isMain, label, act) =>
    orders.includes(order) && button(isMain ? "button.primary" : "button", label, act);
  const forEach = (names, verb, act) =>
    [...(names.length > MOST_BUTTONS ? [] : names.map((name) => [name])), ...(names.length > 1 ? [names] : [])].map(
      (chosen) => button("button", `${verb} ${some(chosen)}…`, () => act(chosen)),
    );
  return [
    offer("reopen", false, "Take the decisions back…", () => reopen(latest())),
    forEach(blocked, "Unblock", unblock),
    forEach(revoked, "Reinstate", reinstate),
    offer("discard", false, "Discard…", () => discard(latest().repair)),
    offer("stop", stopOrdered, "Stop…", () => stop(latest().repair)),
    offer("apply", !stopOrdered, state === "needs-approval" ? "Approve the effects…" : "Apply plan…", () =>
      apply(latest()),
    ),
  ];
}
