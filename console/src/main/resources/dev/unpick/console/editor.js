// Changing some members of an action's input.

import { parse } from "./api.js";
import { field, h } from "./dom.js";
import { leaves } from "./values.js";

/** One box for each member of an input. Only the boxes that were changed go into the patch. */
export function inputEditor({ action, input }) {
  const editable = action.handler === "$edit" ? { fields: input.fields ?? {} } : input;
  const boxes = leaves(editable).map(([path, leaf]) => {
    const shown = typeof leaf === "string" ? leaf : JSON.stringify(leaf);
    const box = h("textarea", { name: path.join("."), rows: 1 }, shown);
    return { path, box, shown: box.value, isText: typeof leaf === "string" };
  });
  const patch = () => {
    const changes = Object.create(null);
    for (const { path, box, isText } of boxes.filter((each) => each.box.value !== each.shown)) {
      const parent = path
        .slice(0, -1)
        .reduce((outer, name) => (outer[name] ??= Object.create(null)), changes);
      try {
        parent[path.at(-1)] = isText ? box.value : parse(box.value);
      } catch {
        throw new Error(`${box.name} must be a number or other JSON, not “${box.value}”.`);
      }
    }
    return changes;
  };
  return {
    element: h(
      "div.editor",
      {},
      boxes.map(({ box }) => field(box.name, box)),
    ),
    patch,
  };
}
