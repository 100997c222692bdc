// The form for what a receiver holds after a loss.

import { field, h, select } from "./dom.js";
import { json } from "./editor.js";

const OTHERS = {
  "": "I cannot say: go on asking",
  unchanged: "The receiver got nothing about them in the lost time",
  empty: "Nothing stands under them",
};

/** For a whole kind if `isGroup`, and otherwise for the effects that are selected. */
export function holdingsEditor(isGroup) {
  const lines = h("textarea", { name: "held", rows: 5, spellcheck: false });
  const load = async ({ target }) => (lines.value = (await target.files[0]?.text()) ?? "");
  const others = select({ name: "others" }, Object.entries(OTHERS));
  const held = () =>
    lines.value
      .split("\n")
      .map((value, index) => value.trim() && json({ value, name: `Line ${index + 1}` }))
      .filter((line) => line !== "");
  return {
    element: [
      field(
        isGroup ? "All that stands under each reference" : "All that stands, if anything",
        lines,
        'A line for each, as in {"reference": "order-17", "key": "…", "payload": {…}}.',
      ),
      field("Or a file of such lines", h("input", { type: "file", onchange: load })),
      isGroup && field("The other references", others, "This also serves later repairs."),
    ],
    patch: () => ({ held: held(), others: (isGroup && others.value) || undefined }),
  };
}
