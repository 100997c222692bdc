// What an operator can order on the page of a repair.

import { post, session } from "./api.js";
import { confirmWithReason, field, h } from "./dom.js";
import { count, isAutomatic, isTakeBack, link, plural, reopening, some } from "./format.js";
import { moneyLimit } from "./money.js";

export const revocations = (repair) => repair.rulings.filter((ruling) => ruling["@type"] === "Revoke");

function apply({ repair, actions, outsideCount: planned }) {
  const outsideCount = repair.needed?.outside ?? planned;
  // A plan follows live traffic, so the limit leaves room for a little growth.
  const limit = h("input", {
    name: "limit",
    type: "number",
    min: 0,
    required: true,
    value: outsideCount + Math.floor(outsideCount / 10) + 20,
  });
  const money = moneyLimit(repair);
  const raises = repair.state === "needs-approval";
  const body = [
    h(
      "p",
      {},
      raises
        ? `This lets ${plural(outsideCount, "outside effect")} go out, which cannot be called back.`
        : `This undoes ${plural(actions.undone, "action")} and re-executes ${count(actions.reExecuted)}. It puts ${plural(actions.awaitingDecision, "action")} to a decision. It sends or compensates ${plural(outsideCount, "outside effect")}, which cannot be called back. Live traffic goes on.`,
    ),
    field("Most outside effects", limit, "If the repair outgrows this, its effects wait and it asks again."),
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
export const MOST_BUTTONS = 4;

export function commands(state, approved, principals, verdicts, held, reversals, unblocked, latest) {
  const since = reversals.map(({ what }) => what);
  const button = (tag, label, onclick, disabled) => h(tag, { onclick, disabled }, label);
  if (!session.mayOperate || state === "stopping") return null;
  const { repair } = latest();
  if (state === "applying" || state === "needs-approval" || (state === "waiting" && approved))
    return [
      !isAutomatic(repair) && !isTakeBack(repair) && button("button", "Stop…", () => stop(repair)),
      state === "needs-approval" &&
        !held &&
        button("button.primary", "Approve the effects…", () => apply(latest())),
    ];
  const revoked = principals.filter((name) => !since.includes(`reinstated ${name}`));
  const choices = revoked.length > MOST_BUTTONS ? [] : revoked.map((name) => [name]);
  if (revoked.length > 1) choices.push(revoked);
  if (state === "done" || state === "discarded" || state === "stopped")
    return [
      state === "done" &&
        verdicts > 0 &&
        !isAutomatic(repair) &&
        !isTakeBack(repair) &&
        !reopening(repair) &&
        since.at(-1) !== "took its decisions back" &&
        button("button", "Take the decisions back…", () => reopen(latest())),
      choices
        .filter((names) => !names.every((name) => unblocked.includes(name)))
        .map((names) => button("button", `Unblock ${some(names)}…`, () => unblock(names))),
      choices.map((names) => button("button", `Reinstate ${some(names)}…`, () => reinstate(names))),
    ];
  return [
    button("button", "Discard…", () => discard(latest().repair)),
    button("button.primary", "Apply plan…", () => apply(latest()), state !== "planned"),
  ];
}
