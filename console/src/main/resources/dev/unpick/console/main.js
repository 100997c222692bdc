// Signs in, and shows the page that the address names.

import { actionPage } from "./action.js";
import { agentPage, agentsPage } from "./agents.js";
import { amendPage } from "./amend.js";
import { get, session } from "./api.js";
import { auditPage } from "./audit.js";
import { clusterPage } from "./cluster.js";
import { decisionsPage } from "./decisions.js";
import { declarationsPage } from "./declarations.js";
import { card, empty, field, form, h, problem, put } from "./dom.js";
import { zone } from "./format.js";
import { patchPage } from "./patch.js";
import { restoreScroll } from "./place.js";
import { repairPage } from "./repair.js";
import { repairsPage } from "./repairs.js";
import { rowsPage } from "./rows.js";
import { finishSignOn, signOnOffer } from "./signon.js";
import { sourcesPage } from "./sources.js";
import { whyPage } from "./why.js";

/** By address: the page, and the section that it belongs to. */
const PAGES = new Map([
  ["agents", [agentsPage, "agents"]],
  ["agent", [agentPage, "agents"]],
  ["repairs", [repairsPage, "repairs"]],
  ["repair", [repairPage, "repairs"]],
  ["amend", [amendPage, "repairs"]],
  ["patch", [patchPage, "repairs"]],
  ["declarations", [declarationsPage, "repairs"]],
  ["sources", [sourcesPage, "rows"]],
  ["audit", [auditPage, "repairs"]],
  ["why", [whyPage, "repairs"]],
  ["decisions", [decisionsPage, "decisions"]],
  ["rows", [rowsPage, "rows"]],
  ["action", [actionPage, "rows"]],
  ["cluster", [clusterPage, "cluster"]],
]);

const [main, nav, who, trouble] = ["main", "nav", "#who", "#trouble"].map((name) =>
  document.querySelector(name),
);
let leaving = new AbortController();

/** What a page can do until the operator leaves it. */
function pageContext(signal) {
  const failures = new Map();
  const every = async (milliseconds, poll) => {
    while (!signal.aborted) {
      try {
        if (!document.hidden) await poll();
        failures.delete(poll);
      } catch (error) {
        if (error.status === 401) return signOut(error);
        failures.set(poll, error);
      }
      if (signal.aborted) return;
      trouble.hidden = failures.size === 0;
      put(trouble, `This page is out of date. ${[...failures.values()][0]?.message}`);
      await new Promise((resolve) => setTimeout(resolve, milliseconds));
    }
  };
  return { signal, every, reload: route };
}

function signOut(error) {
  leaving.abort();
  session.signOut();
  session.identity = null;
  nav.hidden = true;
  document.querySelector("dialog")?.close();
  put(who);
  const token = h("input", {
    name: "token",
    type: "password",
    required: true,
    autofocus: true,
    autocomplete: "off",
  });
  const signIn = () => {
    session.signIn(token.value.trim());
    return route();
  };
  const hint = [
    "Make one with ",
    h("code", {}, "unpick token NAME --role operator"),
    ". It stays in this tab.",
  ];
  const fields = [field("Token", token, hint), h("button.primary", { type: "submit" }, "Sign in")];
  put(
    main,
    h(
      "div.narrow",
      {},
      card("Sign in", error && problem(error), signOnOffer(), form("form.stack", signIn, fields)),
    ),
  );
}

/** A token that merely expires leaves its holder's list of amendments for them to come back to. */
function leave() {
  sessionStorage.clear();
  signOut();
}

async function identify() {
  session.identity = await get("whoami");
  nav.hidden = false;
  const { principal, role } = session.identity;
  const open = role === "staff" ? ["#/decisions", "#/rows"] : ["#/decisions"];
  for (const tab of nav.children) tab.hidden = !session.mayInspect && !open.includes(tab.hash);
  put(
    who,
    h("small", {}, `Times in ${zone()}`),
    `${principal} (${role})`,
    h("button", { onclick: leave }, "Sign out"),
  );
}

async function route() {
  leaving.abort();
  leaving = new AbortController();
  const { signal } = leaving;
  trouble.hidden = true;
  document.querySelector("dialog")?.close();
  if (!session.token) return signOut();
  const address = new URL(location.hash.slice(1) || "/", location.origin);
  try {
    if (!session.identity) await identify();
    const home = session.mayInspect ? "agents" : "decisions";
    const [draw, section] = PAGES.get(address.pathname.slice(1)) ?? PAGES.get(home);
    for (const tab of nav.children) tab.ariaCurrent = tab.hash === `#/${section}` ? "page" : null;
    put(main, empty("Loading…"));
    const content = await draw(pageContext(signal), Object.fromEntries(address.searchParams));
    if (signal.aborted) return;
    put(main, content);
    restoreScroll();
    document.title = `${main.querySelector("h1")?.textContent ?? "Console"} · Unpick`;
  } catch (error) {
    if (error.status === 401) signOut(error);
    else if (!signal.aborted)
      put(
        main,
        problem(error),
        h(
          "div.inline",
          {},
          h("button", { onclick: route }, "Try again"),
          !session.identity && h("button", { onclick: () => signOut() }, "Use another token"),
        ),
      );
  }
}

addEventListener("hashchange", route);
// A link to the page that is open changes no address.
nav.addEventListener("click", ({ target }) => target.hash === location.hash && route());
if (JSON.rawJSON && Object.groupBy) finishSignOn().then(route, signOut);
else
  put(
    main,
    problem(
      new Error(
        "This browser would round the numbers in your data. Use Chrome 123, Firefox 135, Safari 18.4 or later.",
      ),
    ),
  );
