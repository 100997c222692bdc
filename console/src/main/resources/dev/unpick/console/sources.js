// What a value or an action rests on, back to the principals behind it.

import { get } from "./api.js";
import { card, h } from "./dom.js";
import { link, plural, time } from "./format.js";
import { actionName, lines, write } from "./values.js";

const HOW = {
  read: "read from ",
  cited: "its author read from ",
  called: "called by ",
  requested: "comes of an outside effect of ",
};

export const sourcesLink = (question) =>
  h("a", { href: link("sources", question) }, "What does it rest on?");

export async function sourcesPage(page, { action, ...cell }) {
  const { steps, principals, complete } = await get(
    action ? `actions/${encodeURIComponent(action)}/sources` : "cells/sources",
    cell,
  );
  const feeding = Object.groupBy(steps, (step) => step.feeds ?? "");
  const shown = new Set();
  const item = ({ link: how, action, wrote }) => {
    const first = !shown.has(action.id) && shown.add(action.id);
    return h(
      "li",
      {},
      HOW[how],
      actionName(action),
      h("small", {}, " ", time(action.atMicros), !first && " (as above)"),
      lines(wrote.map(write)),
      first && tree(action.id),
    );
  };
  const tree = (id) => feeding[id] && h("ul", {}, feeding[id].map(item));
  const principal = ({ name, requests }) =>
    h(
      "li",
      {},
      h("a", { href: link("agent", { name }) }, name),
      h("small", {}, ` ${plural(requests.length, "request")}`),
    );
  return h(
    "div.medium.stack",
    {},
    h("h1", {}, "What does it rest on?"),
    !complete && h("p.lead", {}, "There is more than this. Open an action to go on from there."),
    card("Principals, nearest first", h("ul", {}, principals.map(principal))),
    card("From what you asked about, back through what was read", tree("")),
  );
}
