// How the backup fares, and what a restore has left for people to do.

import { get, post, session } from "./api.js";
import { card, confirmWithReason, empty, h, region, table } from "./dom.js";
import { time } from "./format.js";

const SHOWN = 50;

const cells = (...texts) =>
  h(
    "tr",
    {},
    texts.map((text) => h("td", {}, text)),
  );

function backupView({ url, windows, lagSeconds, troubles }) {
  if (!url) return empty("The cluster file has no backup.");
  const span = ({ earliestMicros, latestMicros }) => cells(time(earliestMicros), time(latestMicros));
  return [
    troubles.map((trouble) => h("p.holdup", {}, trouble)),
    windows.length > 0
      ? [
          h("p", {}, `${url} is ${Math.round(lagSeconds)} s behind.`),
          table(["Can restore from", "To"], windows.map(span)),
        ]
      : empty(`Nothing is known to be restorable from ${url}.`),
  ];
}

function release(withoutRevocations) {
  const body = [
    h("p", {}, "The old cluster must be off, or both may send the same effect."),
    withoutRevocations && h("p.banner.bad", {}, "The effects of those whose revocations are lost leave too."),
  ];
  confirmWithReason({ title: "Release outside effects", body, verb: "Release" }, (reason, key) =>
    post("restore/release", { reason, withoutRevocations }, key),
  );
}

function restoreView({ cutMicros, held, revocations, unread }, { items, next }) {
  if (!held) return [];
  const principals = [...new Set(revocations.map((each) => each.principal))];
  const effect = ({ kind, reference, payload }) => cells(kind, reference, payload);
  const lacksOrders = revocations.length + unread.length > 0;
  return [
    h("p.banner.warn", {}, "Restored to ", time(cutMicros), ". Outside effects are held."),
    unread.map((line) => h("p.holdup", {}, line)),
    principals.length > 0 && h("p.holdup", {}, `Revoked since, and not yet again: ${principals.join(", ")}`),
    items.length > 0 && table(["May have left already", "Reference", "Payload"], items.map(effect)),
    next && h("p", {}, "For the rest, run ", h("code", {}, "unpick restore status")),
    session.mayOperate && h("p", {}, h("button", { onclick: () => release(lacksOrders) }, "Release effects…")),
  ];
}

async function openEffects() {
  const items = [];
  let cursor;
  do {
    const page = await get("restore/effects", { limit: SHOWN, cursor });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor && items.length < SHOWN);
  return { items, next: cursor };
}

export function backupCard(page) {
  const [backup, restore] = [region("div.stack", backupView), region("div.stack", restoreView)];
  page.every(2000, async () => backup.show(await get("backup")));
  page.every(5000, async () => {
    const status = await get("restore");
    restore.show(status, status.held ? await openEffects() : {});
  });
  return card("Backup", restore, backup);
}
