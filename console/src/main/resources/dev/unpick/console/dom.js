// Builds elements. Strings always become text nodes, so nothing that a user wrote can be markup.

import { newKey } from "./api.js";
import { recall, remember } from "./place.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (value !== false && value != null)
      element.setAttribute(name, value === true ? "" : value);
  }
  return put(element, children);
}

/** An HTML element. The tag may end in classes: `h("p.note", {}, "text")`. */
export function h(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const element = document.createElement(name);
  element.classList.add(...classes);
  return fill(element, attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Replaces an element's children. Nested lists are flattened, and false and null are left out. */
export function put(element, ...children) {
  element.replaceChildren(
    ...children.flat(Infinity).filter((child) => child != null && child !== false),
  );
  return element;
}

/** An element that is redrawn only when its data changes, so that polling keeps focus and selections. */
export function region(tag, draw) {
  const element = h(tag);
  let shown;
  element.show = (...data) => {
    // Replacing what is being pressed would lose the click. The next poll catches up.
    if (element.matches(":active")) return;
    const text = JSON.stringify(data);
    if (text !== shown) put(element, draw(...data));
    shown = text;
  };
  return element;
}

/** Headings that start with # are numeric, and aligned to the right. */
export function table(headings, rows) {
  const heading = (text) =>
    text.startsWith("#") ? h("th.number", {}, text.slice(1)) : h("th", {}, text);
  return h("table", {}, h("thead", {}, h("tr", {}, headings.map(heading))), h("tbody", {}, rows));
}

export const card = (title, ...children) => h("section.card", {}, h("h2", {}, title), children);
export const field = (label, control, hint) =>
  h("label.field", {}, h("span", {}, label), control, hint && h("small", {}, hint));
export const empty = (text) => h("p.empty", {}, text);
export const problem = (error) => h("p.banner.bad", { role: "alert" }, error.message);

/** A drop-down list. An option is a value, or a pair of a value and its label. */
export function select(attributes, options, chosen) {
  const option = ([value, label = value]) =>
    h("option", { value, selected: value === chosen }, label);
  return h(
    "select",
    attributes,
    options.map((each) => option([each].flat())),
  );
}

/** Shows a failure above every page, until it is dismissed. */
function announce(message) {
  const dismiss = h("button", { onclick: () => notice.remove() }, "Dismiss");
  const notice = h("p.banner.bad", { role: "alert" }, `${message} `, dismiss);
  document.querySelector("main").before(notice);
}

/** A form that runs `submit` once at a time, and shows what it throws, even after it has gone. */
export function form(tag, submit, ...children) {
  const errors = h("div");
  const onsubmit = async (event) => {
    event.preventDefault();
    const button = element.querySelector("[type=submit]");
    const page = document.querySelector("main h1")?.textContent;
    button.disabled = true;
    try {
      put(errors);
      await submit();
    } catch (error) {
      if (element.isConnected) put(errors, problem(error));
      else announce(`${page}: “${button.textContent}” failed. ${error.message}`);
    } finally {
      button.disabled = false;
    }
  };
  const element = h(tag, { onsubmit }, children, errors);
  return element;
}

/** Asks for a reason and a confirmation. `act` gets the reason, and one key for all its tries. */
export function confirmWithReason({ title, body, verb, reason = "" }, act) {
  const input = h("input", {
    name: "reason",
    required: true,
    maxlength: 1000,
    value: reason,
    autofocus: true,
  });
  const key = newKey();
  const submit = async () => {
    try {
      await act(input.value, key);
    } catch (error) {
      // It may have been closed while the order was on its way.
      if (!dialog.open && error.status !== 401) show();
      // Only the very same order finds out what became of the first.
      if (error.inDoubt)
        for (const each of dialog.querySelectorAll("input, textarea, select")) each.disabled = true;
      throw error;
    }
    dialog.close();
  };
  const buttons = h(
    "div.buttons",
    {},
    h("button", { type: "button", onclick: () => dialog.close() }, "Cancel"),
    h("button.primary", { type: "submit" }, verb),
  );
  const dialog = h(
    "dialog",
    { onclose: () => dialog.open || dialog.remove() },
    form(
      "form.stack",
      submit,
      h("h2", {}, title),
      body,
      field("Reason", input, "Kept on record with your name."),
      buttons,
    ),
  );
  const show = () => {
    document.body.append(dialog);
    dialog.showModal();
  };
  show();
}

/**
 * Shows a listing one page at a time. `load` takes a cursor, and `draw` takes a page's items.
 * The page is remembered under `name`, which must differ for listings with other cursors.
 */
export function pager(load, draw, whenEmpty, name = "listing") {
  const element = h("div.pager", {}, empty("Loading…"));
  let shown;
  let turn = 0;
  const show = async (cursors, onlyIfChanged) => {
    const own = onlyIfChanged ? turn : ++turn;
    try {
      let page = await load(cursors.at(-1));
      // A node stops searching after a while and says where to go on.
      while (page.items.length === 0 && page.next && element.isConnected)
        page = await load(page.next);
      const text = JSON.stringify(page);
      // Drawing it anew would lose what the operator is pressing, or has unfolded.
      const inUse = element.matches(":active, :has(details[open])");
      if (own !== turn || (onlyIfChanged && (text === shown || inUse))) return;
      shown = text;
      const go = (to) => {
        remember(name, to);
        show(to);
      };
      const step = (label, to) => h("button", { disabled: !to, onclick: () => go(to) }, label);
      const steps = [
        step("Previous", cursors.length > 0 && cursors.slice(0, -1)),
        step("Next", page.next && [...cursors, page.next]),
      ];
      put(
        element,
        page.items.length > 0
          ? draw(page.items)
          : empty(cursors.length > 0 ? "No more." : whenEmpty),
        (page.next || cursors.length > 0) &&
          h("div.buttons", {}, h("small", {}, `Page ${cursors.length + 1}`), steps),
      );
    } catch (error) {
      if (onlyIfChanged) throw error;
      shown = null;
      put(element, problem(error), h("button", { onclick: () => show(cursors) }, "Try again"));
    }
  };
  show(recall(name, []));
  return Object.assign(element, { update: () => show(recall(name, []), true) });
}

/** Keeps a page's listings up to date. */
export const followListings = (page) =>
  page.every(3000, () =>
    Promise.all([...document.querySelectorAll(".pager")].map((each) => each.update())),
  );
