// Numbers, times and names as people read them. The API's times are microseconds since 1970.

import { withQuery } from "./api.js";
import { h } from "./dom.js";

const NUMBER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const TIME = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const MOMENT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", ...TIME });
const ZONE = new Intl.DateTimeFormat("en-GB", { timeZoneName: "short" });

export const count = (number) => NUMBER.format(number ?? 0);
export const plural = (number, noun) => `${count(number)} ${noun}${+number === 1 ? "" : "s"}`;
export const moment = (micros) => MOMENT.format(micros / 1000);
export const zone = () => ZONE.formatToParts().find((part) => part.type === "timeZoneName").value;
export const words = (name) => name.replace(/(?<!^re)-/g, " ");
export const capital = (text) => text[0].toUpperCase() + text.slice(1);
export const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);
export const time = (micros) => h("time", { title: iso(micros) }, moment(micros));
export const badge = (name, label = words(name)) => h(`span.badge.${name}`, {}, label);
export const link = (path, parameters) => `#/${withQuery(path, parameters)}`;

/** With all six digits of the fraction, so that a chosen request is exactly inside a range. */
export function iso(micros) {
  return new Date(Math.floor(micros / 1000))
    .toISOString()
    .replace("Z", `${String(micros % 1000).padStart(3, "0")}Z`);
}

export function duration(micros) {
  const units = [
    [86400e6, "d"],
    [3600e6, "h"],
    [60e6, "min"],
    [1e6, "s"],
  ];
  const [size, unit] = units.find(([least]) => micros >= least) ?? [1e3, "ms"];
  return `${Number((micros / size).toPrecision(3))} ${unit}`;
}

const isAutomatic = (repair) => repair.orders[0].principal.startsWith("$");
const isTakeBack = (repair) => repair.orders[0].command === "take-back";
export const isStopped = (repair) => ["stopping", "stopped"].includes(repair.state);

/** The ruling by which a repair takes another's decisions back, if it does. */
export const reopening = (repair) =>
  repair.rulings.find((each) => each["@type"] === "TakeBack" && !each.stopped);

export const some = (names) =>
  names.length > 4 ? `${names.slice(0, 3).join(", ")} and ${count(names.length - 3)} more` : names.join(", ");

/** What a repair is about. */
export function repairTitle(repair) {
  const named = (type) => [
    ...new Set(
      repair.rulings.filter((each) => each["@type"] === type).map((each) => each.principal),
    ),
  ];
  if (repair.orders[0].command === "lost") return "Lost in a resume or restore";
  if (reopening(repair)) return `Take the decisions of repair ${reopening(repair).repair} back`;
  if (isTakeBack(repair)) return "Take a stopped repair back";
  if (named("Revoke").length > 0) return `Revoke ${some(named("Revoke"))}`;
  if (named("Reinstate").length > 0) return `Reinstate ${some(named("Reinstate"))}`;
  if (named("Unblock").length > 0) return `Unblock ${some(named("Unblock"))}`;
  const patch = repair.rulings.find((each) => each["@type"] === "Patch");
  if (patch) return `Patch ${patch.service}.${patch.handler} from version ${patch.from} to ${patch.to}`;
  const amended = sum(repair.rulings, (each) => (each["@type"] === "Amend" ? each.actions : 0));
  if (amended > 0) return `Amend ${plural(amended, "action")}`;
  return isAutomatic(repair) ? "Automatic follow-up" : "Decisions";
}
