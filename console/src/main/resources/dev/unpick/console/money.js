// What a plan or a repair is worth, and the limit in money of an approval.
import { get } from "./api.js";
import { empty, field, h, problem, put, table } from "./dom.js";
import { plural } from "./format.js";

/** As the node wrote it, so that no digit is rounded away. */
const digits = (number) => JSON.stringify(number).replace(/(?<!\.\d*)\B(?=(\d{3})+(?!\d))/g, ",");
const amount = (number) => h("td.number", {}, digits(number));

export function effectsAndMoney(effects, money) {
  const sums = Object.entries(money).map(([currency, { gross }]) => `${currency} ${digits(gross)}`);
  return plural(effects, "outside effect") + (sums.length > 0 ? ` and ${sums.join(" and ")} gross` : "");
}

/** What a plan's own sums leave out. */
export function costNotes(repair) {
  const element = h("div.stack");
  get(`repairs/${repair.id}/cost`).then(
    ({ notes }) => put(element, notes.map((note) => h("p.banner.warn", {}, note))),
    (error) => put(element, problem(error)),
  );
  return element;
}

function draw({ kinds, largest, counters, notes }) {
  const row = (name, ...numbers) => h("tr", {}, h("td.wide", {}, name), numbers.map(amount));
  const fields = Object.entries(counters);
  return [
    kinds.length === 0
      ? empty("It changes no outside effect that declares its worth.")
      : table(
          ["Money", "#Net", "#Gross", "#Net still to go", "#Net left undone", "#Hangs on decisions"],
          kinds.map((each) =>
            row(
              `${each.service} · ${each.kind} · ${each.currency}`,
              each.changed.net,
              each.changed.gross,
              each.unfinished.net,
              each.left.net,
              each.undecided.gross,
            ),
          ),
        ),
    notes.map((note) => h("p.banner.warn", {}, note)),
    largest.length > 0 &&
      table(
        ["Largest", "#Before", "#After"],
        largest.map((each) =>
          row(`${each.kind} · ${each.reference} · ${each.currency}`, each.before, each.after),
        ),
      ),
    fields.length > 0 &&
      table(
        ["Counters", "#Net", "#Gross"],
        fields.map(([name, sum]) => row(name, sum.net, sum.gross)),
      ),
  ];
}

export function moneyTab({ repair }) {
  if (["waiting", "drafting"].includes(repair.state))
    return empty("The sums come once the plan is ready.");
  const body = h("div.stack", {}, empty("Loading…"));
  let shown;
  const follow = async () => {
    const cost = await get(`repairs/${repair.id}/cost`);
    if (JSON.stringify(cost) !== shown) put(body, draw(cost));
    shown = JSON.stringify(cost);
    if (repair.state !== "planned" && cost.kinds.some((each) => +JSON.stringify(each.unfinished.gross) > 0))
      setTimeout(() => body.isConnected && load(), 2000);
  };
  const load = () => follow().catch((error) => put(body, problem(error)));
  load();
  return body;
}

/** A field for each currency that a repair moves. Its `value` is undefined if all are empty. */
export function moneyLimit(repair) {
  const fields = Object.entries((repair.needed ?? repair.next.toApprove).money).map(([currency, { gross }]) => {
    const [toName, standing] = [repair.next.moneyLimit[currency], repair.moneyLimit?.[currency]];
    const value = toName === undefined ? "" : JSON.stringify(toName);
    const input = h("input", { name: currency, type: "number", min: 0, step: "any", value });
    const otherwise =
      standing === undefined ? "it is in proportion to the most outside effects" : `the limit of ${digits(standing)} stays`;
    const hint = `It moves ${digits(gross)} gross in all. ${value ? "That is past its limit" : `If empty, ${otherwise}`}.`;
    return { input, element: field(`Most ${currency}`, input, hint) };
  });
  const given = () => [
    ...fields.filter(({ input }) => input.value).map(({ input }) => [input.name, input.valueAsNumber]),
    ...others.value.split(/\s+/).filter(Boolean).map(namedLimit),
  ];
  // What a service that is down pays is not in the sums yet.
  const others = h("input", { name: "otherMoney", placeholder: "EUR=200 USD=50" });
  return {
    elements: [...fields.map((each) => each.element), field("Most in other currencies", others)],
    value: () => (given().length > 0 ? Object.fromEntries(given()) : undefined),
  };
}

function namedLimit(text) {
  const [, currency, most] = /^([^=]+)=(\d+(?:\.\d+)?)$/.exec(text) ?? [];
  if (!currency) throw new Error(`“${text}” is no limit such as EUR=200.`);
  return [currency, Number(most)];
}
