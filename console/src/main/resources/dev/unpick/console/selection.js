// Ticks in a list. They outlast its pages, and its being drawn anew.
import { h, put } from "./dom.js";

/** `ticked` maps ids to the chosen items. `changed` hears how many there are, also at once. */
export function selection(ticked, changed) {
  const boxes = new Map();
  const tally = h("small");
  const clear = () => {
    ticked.clear();
    update();
  };
  const update = () => {
    boxes.forEach((id, box) => (box.checked = ticked.has(id)));
    const button = h("button.link", { onclick: clear }, "Clear");
    put(tally, ticked.size > 0 && [`${ticked.size} selected. `, button]);
    changed(ticked.size);
  };
  const box = (id, item) => {
    const onchange = ({ target }) => {
      if (target.checked) ticked.set(id, item);
      else ticked.delete(id);
      update();
    };
    const checked = ticked.has(id);
    const element = h("input", { type: "checkbox", "aria-label": "Select", checked, onchange });
    boxes.set(element, id);
    return element;
  };
  update();
  return { box, tally };
}
