// Changing some members of an action's input.

import { isObject, parse } from "./api.js";
import { field, h } from "./dom.js";
import { leaves } from "./values.js";

/** What has been typed into a box. */
export function json(box) {
  try {
    return parse(box.value);
  } catch {
    throw new Error(`${box.name} must be a number or other JSON, not “${box.value}”.`);
  }
}

const same = (one, other) => JSON.stringify(one) === JSON.stringify(other);

/** A merge removes no member, so a list in which one has gone is set whole. */
const loses = (before, after) =>
  isObject(before) &&
  isObject(after) &&
  Object.keys(before).some((name) => !(name in after) || loses(before[name], after[name]));

/** What to merge into a value. It names the places in a list, so that other items stay unpinned. */
function difference(before, after) {
  const alike = Array.isArray(before)
    ? Array.isArray(after) &&
      before.length === after.length &&
      !before.some((item, place) => loses(item, after[place]))
    : isObject(before) && isObject(after);
  if (!alike) return after;
  return Object.fromEntries(
    Object.keys(after)
      .filter((name) => !same(before[name], after[name]))
      .map((name) => [name, difference(before[name], after[name])]),
  );
}

/** The reverse of `difference`. */
function merged(before, patch) {
  if (patch === undefined) return before;
  if (!isObject(patch)) return patch;
  if (Array.isArray(before)) return before.map((item, place) => merged(item, patch[place]));
  if (!isObject(before)) return patch;
  return { ...before, ...Object.fromEntries(Object.keys(patch).map((name) => [name, merged(before[name], patch[name])])) };
}

/** A member that is null may be of any type. */
function typedInto(box, leaf) {
  if (typeof leaf === "string") return box.value;
  try {
    return json(box);
  } catch (error) {
    if (leaf === null) return box.value;
    throw error;
  }
}

/**
 * One box for each member of an input, with any `pending` patch filled in. Only the boxes that were
 * changed go into the patch, and for `several` actions also those that were typed into.
 */
export function inputEditor({ action, input }, { pending, several } = {}) {
  const editable = action.handler === "$edit" ? { fields: input.fields ?? {} } : input;
  const boxes = leaves(editable).map(([path, leaf]) => {
    const text = (value) => (typeof leaf === "string" ? value : JSON.stringify(value));
    const box = h("textarea", { name: path.join("."), rows: 1, oninput: () => (entry.meant = several) }, text(leaf));
    const entry = { path, box, leaf, shown: box.value };
    box.value = text(merged(leaf, path.reduce((outer, name) => outer?.[name], pending)));
    return entry;
  });
  const patch = () => {
    const changes = Object.create(null);
    for (const { path, box, leaf, meant } of boxes.filter((each) => each.meant || each.box.value !== each.shown)) {
      const typed = typedInto(box, leaf);
      if (same(leaf, typed) && !meant) continue;
      const parent = path
        .slice(0, -1)
        .reduce((outer, name) => (outer[name] ??= Object.create(null)), changes);
      parent[path.at(-1)] = same(leaf, typed) ? typed : difference(leaf, typed);
    }
    return changes;
  };
  return {
    element: h(
      "div.editor",
      {},
      boxes.map(({ box, leaf }) =>
        field(
          box.name,
          box,
          Array.isArray(leaf) && "Adding or removing an item, or removing a member, sets it whole.",
        ),
      ),
    ),
    patch,
  };
}
