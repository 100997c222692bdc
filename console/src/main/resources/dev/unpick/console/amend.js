// Undoing chosen actions, or changing their input.

import { keyedPost, parse, session } from "./api.js";
import { card, empty, field, form, h } from "./dom.js";
import { link } from "./format.js";

const DRAFT = "unpick-amendments";

/** Adds a line to the tab's list of amendments, and shows the list. */
function add(amendment) {
  const lines = sessionStorage.getItem(DRAFT) ?? "";
  sessionStorage.setItem(DRAFT, `${lines.trimEnd()}\n${JSON.stringify(amendment)}\n`.trimStart());
  location.hash = link("amend");
}

export const amendButtons = (action, input) =>
  session.mayOperate &&
  h(
    "div.buttons",
    {},
    h("button", { onclick: () => add({ action, undo: true }) }, "Undo it…"),
    input && h("button", { onclick: () => add({ action, input }) }, "Change its input…"),
  );

function amendment(line, index) {
  try {
    return line.trim() ? [parse(line)] : [];
  } catch (error) {
    throw new Error(`Line ${index + 1} is not JSON: ${error.message}`);
  }
}

export function amendPage() {
  if (!session.mayOperate) return card("Amend", empty("Only an operator can amend."));
  const keep = () => sessionStorage.setItem(DRAFT, lines.value);
  const lines = h("textarea", { name: "amendments", rows: 12, required: true, onchange: keep });
  lines.value = sessionStorage.getItem(DRAFT) ?? "";
  const load = async ({ target }) => (lines.value = await target.files[0].text());
  const plan = h("input", { name: "plan", type: "number", min: 1 });
  const reason = h("input", { name: "reason", required: true, maxlength: 1000 });
  const send = keyedPost("amendments");
  const draft = async () => {
    const order = {
      amendments: lines.value.split("\n").flatMap(amendment),
      reason: reason.value,
      plan: plan.valueAsNumber || undefined,
    };
    const { id } = await send(order);
    sessionStorage.removeItem(DRAFT);
    location.hash = link("repair", { id });
  };
  return h(
    "div.medium.stack",
    {},
    h("h1", {}, "Amend actions"),
    h(
      "p.lead",
      {},
      "Undo chosen actions, or run them with the right input, as one repair that blocks nobody. Each action's page adds it to this list.",
    ),
    card(
      "Amendments",
      form(
        "form.stack",
        draft,
        field(
          "One on each line",
          lines,
          'Up to 10,000 of {"action": "ID", "undo": true} or {"action": "ID", "input": {the members to change}}. unpick amend takes a million, and CSV.',
        ),
        field("Or load a file of such lines", h("input", { type: "file", onchange: load })),
        field("Add to plan", plan, "Empty for a new one."),
        field("Reason", reason),
        h("button.primary", { type: "submit" }, "Draft a plan"),
      ),
    ),
  );
}
