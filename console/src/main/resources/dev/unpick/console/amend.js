// Undoing chosen actions, or changing their input.

import { keyedPost, parse, session } from "./api.js";
import { card, empty, field, form, h, problem, put } from "./dom.js";
import { inputEditor } from "./editor.js";
import { link } from "./format.js";
import { isErased } from "./values.js";

const draftKey = () => `unpick-amendments of ${session.identity.principal}`;
const joined = (lines, more) => `${lines.trimEnd()}\n${more.trim()}\n`.trimStart();

const listed = () => (sessionStorage.getItem(draftKey()) ?? "").split("\n");
const isAbout = (id) => (line) => line.includes(`"action":${JSON.stringify(id)}`);

/** Adds a line to the tab's list of amendments, and shows the list. */
function add(amendment) {
  // A list names each action once, so this takes the place of any earlier line.
  const lines = listed()
    .filter((line) => !isAbout(amendment.action)(line))
    .join("\n");
  sessionStorage.setItem(draftKey(), joined(lines, JSON.stringify(amendment)));
  location.hash = link("amend");
}

/** Lines may have been added while these were on their way. */
function remove(sent) {
  sessionStorage.setItem(draftKey(), listed().filter((line) => !sent.has(line.trim())).join("\n"));
}

/** A member that an amendment names keeps that value in later repairs, so it names no other. */
export function amendButtons(action, input) {
  if (!session.mayOperate) return false;
  const line = () => listed().findLast(isAbout(action.id));
  const drop = () => {
    remove(new Set([line().trim()]));
    put(editing);
  };
  const note = ["It is on your list of amendments. ", h("button.link", { onclick: drop }, "Take it off")];
  const editing = h("div", {}, line() && h("p.banner.warn", {}, note));
  const edit = () => {
    const editor = inputEditor({ action, input }, { pending: inputOf(line()) });
    const submit = async () => add({ action: action.id, input: editor.patch() });
    const button = h("button.primary", { type: "submit" }, "Add to the amendments");
    put(editing, card("Its new input", form("form.stack", submit, editor.element, button)));
  };
  return [
    h(
      "div.buttons",
      {},
      h("button", { onclick: () => add({ action: action.id, undo: true }) }, "Undo it…"),
      input && !isErased(input) && h("button", { onclick: edit }, "Change its input…"),
    ),
    editing,
  ];
}

function inputOf(line) {
  try {
    return parse(line).input;
  } catch {
    return undefined; // There is none, or it was mistyped in the list.
  }
}

function amendment(line, index) {
  try {
    return line.trim() ? [parse(line)] : [];
  } catch (error) {
    throw new Error(`Line ${index + 1} is not JSON: ${error.message}`);
  }
}

export function amendPage() {
  if (!session.mayOperate) return card("Amend", empty("Only an operator can amend."));
  const notKept = h("div");
  const keep = () => {
    try {
      sessionStorage.setItem(draftKey(), lines.value);
      put(notKept);
    } catch {
      const message = "The list is too long for this tab to keep. Draft the plan before you leave.";
      put(notKept, problem(new Error(message)));
    }
  };
  const lines = h("textarea", { name: "amendments", rows: 12, required: true, oninput: keep });
  lines.value = sessionStorage.getItem(draftKey()) ?? "";
  const load = async ({ target }) => {
    if (target.files.length === 0) return;
    const text = await target.files[0].text();
    lines.value = joined(lines.value, text);
    target.value = "";
    keep();
  };
  const plan = h("input", { name: "plan", type: "number", min: 1 });
  const reason = h("input", { name: "reason", required: true, maxlength: 1000 });
  const send = keyedPost("amendments");
  const draft = async () => {
    const sent = lines.value.split("\n");
    const order = {
      amendments: sent.flatMap(amendment),
      reason: reason.value,
      plan: plan.valueAsNumber || undefined,
    };
    const { id } = await send(order);
    remove(new Set(sent.map((line) => line.trim())));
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
        field("Add a file of such lines", h("input", { name: "file", type: "file", onchange: load })),
        notKept,
        field("Add to plan", plan, "Empty for a new one."),
        field("Reason", reason),
        h("button.primary", { type: "submit" }, "Draft a plan"),
      ),
    ),
  );
}
