// What a plan or a repair is worth, and the limit in money of an approval.
import { get } from "./api.js";
import { empty, field, h, problem, put, table } from "./dom.js";

/** As the node wrote it, so that no digit is rounded away. */
const amount = (number) =>
  h("td.number", {}, JSON.stringify(number).replace(/(?<!\.\d*)\B(?=(\d{3})+(?!\d))/g, ","));

function draw({ kinds, largest, counters, undecidedIsWhole }) {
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
    !undecidedIsWhole &&
      h("p.banner.warn", {}, "More hangs on the open decisions than could be added up."),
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
  const totals = repair.needed ? [repair.needed] : repair.partitions.map((share) => share.tally);
  const sums = totals.flatMap((total) => Object.entries(total.money));
  const fields = Object.entries(Object.groupBy(sums, ([currency]) => currency)).map(
    ([currency, parts]) => {
      const gross = parts.reduce((total, [, sum]) => total + sum.gross, 0);
      const input = h("input", { name: currency, type: "number", min: 0, step: "any" });
      const hint = `It now moves ${gross.toLocaleString("en")} gross. If empty, a limit that somebody has set stays, or else it is in proportion to the most outside effects.`;
      return { input, element: field(`Most ${currency}`, input, hint) };
    },
  );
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
