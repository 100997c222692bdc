// Where the operator is on a page. It is kept with the browser's history, so Back and reloads restore it.

export const recall = (name, otherwise) => history.state?.[name] ?? otherwise;

/** Call it only from the operator's own act: an answer can arrive after they have left the page. */
export const remember = (name, value) =>
  history.replaceState({ ...history.state, [name]: value }, "");

/** Keeps the page long enough to stay where it is, while its parts are loaded again. */
export function holdScroll(top = scrollY) {
  document.querySelector("main").style.minHeight = top > 0 ? `${top + innerHeight}px` : "";
  scrollTo(0, top);
}

export const restoreScroll = () => holdScroll(recall("scroll", 0));

history.scrollRestoration = "manual";
for (const type of ["click", "submit"])
  addEventListener(type, () => remember("scroll", scrollY), { capture: true });
