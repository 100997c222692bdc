// Finding an agent, seeing what it did, and revoking it.

import { get, keyedPost, session } from "./api.js";
import { bars, shade, timeChart } from "./charts.js";
import { card, empty, field, form, h, pager, problem, put, region, select, table } from "./dom.js";
import { count, duration, iso, link, moment, plural, sum, time } from "./format.js";
import { recall, remember } from "./place.js";
import { actionName, lines, value, write } from "./values.js";

const BUCKETS = 120;
const REQUESTS = 12;

export async function agentsPage() {
  const results = h("div");
  const name = h("input", {
    name: "principal",
    type: "search",
    placeholder: "Name or label, or part of one",
    autofocus: true,
    value: recall("search"),
    onchange: () => remember("search", name.value),
  });
  const row = (each, _, [busiest]) =>
    h(
      "tr",
      {},
      h("td", {}, h("a", { href: link("agent", { name: each.principal }) }, each.principal)),
      h(
        "td",
        {},
        h("meter", { value: +each.share, max: +busiest.share }),
        ` ${(each.share * 100).toFixed(1)}%`,
      ),
      h("td", {}, each.handlers.join(", ").replaceAll("$edit", "edit")),
      h("td", {}, time(each.lastSeenMicros)),
    );
  const search = async () => {
    const text = name.value.trim();
    const found = await get("principals", { contains: text });
    put(
      results,
      found.length > 0
        ? table(
            ["Principal or label", "Share of requests", "Seen using", "Last seen in the sample"],
            found.map(row),
          )
        : empty(
            text
              ? `Nobody is named “${text}”, and no name in the sample contains it.`
              : "No requests are on record yet.",
          ),
    );
  };
  await search();
  return [
    h("h1", {}, "Find the agent"),
    h(
      "p.lead",
      {},
      "The busiest principals and labels, from a sample of history. A whole name is always found. If you only know a wrong value, ",
      h("a", { href: link("rows") }, "see who wrote it"),
      ".",
    ),
    h(
      "section.card",
      {},
      form("form.inline", search, name, h("button.primary", { type: "submit" }, "Search")),
      results,
    ),
  ];
}

/** A time that is typed to the second, or picked to the microsecond. */
function timeInput(name, changed) {
  const input = h("input", { name, type: "datetime-local", step: 1 });
  const show = (micros) => {
    const date = new Date(micros / 1000);
    input.value = new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
  };
  const take = (micros) => {
    input.micros = micros;
    remember(name, micros);
    changed();
  };
  input.addEventListener("change", () =>
    take(input.value ? new Date(input.value).getTime() * 1000 : undefined),
  );
  input.pick = (micros) => {
    show(micros);
    take(micros);
  };
  input.micros = recall(name);
  if (input.micros) show(input.micros);
  return input;
}

const places = ({ name, handlers }) => [
  [name, `All of ${name}`],
  [`${name}.$edit`, `${name} · direct edits`],
  ...handlers.map((handler) => [`${name}.${handler.name}`, `${name} · ${handler.name}`]),
];

/** What the revocation would cover, as the operator narrows it. */
function selector({ services }, changed) {
  const kept = (name) => (event) => {
    remember(name, event.target.value);
    changed();
  };
  const [since, until] = [timeInput("since", changed), timeInput("until", changed)];
  const place = select(
    { name: "place", onchange: kept("place") },
    [["", "Everywhere"], ...services.flatMap(places)],
    recall("place", ""),
  );
  const prefix = h("input", {
    name: "keyPrefix",
    maxlength: 255,
    value: recall("prefix"),
    oninput: kept("prefix"),
  });
  const covers = (action) =>
    Boolean(since.micros || until.micros || place.value || prefix.value) &&
    action.atMicros >= (since.micros ?? 0) &&
    action.atMicros < (until.micros ?? Infinity) &&
    ["", action.service, `${action.service}.${action.handler}`].includes(place.value) &&
    action.key.startsWith(prefix.value);
  return { since, until, place, prefix, covers };
}

function revokeCard(principal, { since, until, place, prefix }) {
  if (!session.mayBlock) return card("Revoke", empty("Only an operator can revoke."));
  const reason = h("input", { name: "reason", required: true, maxlength: 1000 });
  const send = keyedPost("revocations");
  const revoke = async () => {
    if (since.micros > Date.now() * 1000)
      throw new Error("“Wrong since” is in the future, so none of its work would be undone.");
    const [service, handler] = place.value.split(".");
    const target = {
      principal,
      since: since.micros && iso(since.micros),
      until: until.micros && iso(until.micros),
      service: service || undefined,
      handler,
      keyPrefix: prefix.value || undefined,
    };
    const order = { targets: [target], reason: reason.value, apply: false };
    location.hash = link("repair", { id: (await send(order)).id });
  };
  return card(
    "Revoke",
    form(
      "form.stack",
      revoke,
      field("Wrong since", since, "Empty for everything that it ever did."),
      field("Until", until, "Empty for up to now."),
      field("Only in", place),
      field("Only keys that start with", prefix, "Empty for all keys."),
      field("Reason", reason),
      principal === session.identity.principal &&
        h("p.banner.warn", {}, "This is you. Only another operator could unblock you."),
      h("button.danger", { type: "submit" }, "Block it and draft a plan"),
      h("small", {}, "It is refused from now on. No data changes until you apply the plan."),
    ),
  );
}

function activityChart(page, activity, { zoom, jump, marked }) {
  const totals = (service) => sum(activity.counts[service], (each) => each);
  const services = Object.keys(activity.counts).sort((a, b) => totals(b) - totals(a));
  // A few requests to another service may be the worst ones, so they get dots instead of thin bars.
  const style = (service) =>
    totals(service) * 20 > totals(services[0])
      ? { paths: bars, width: 0 }
      : { paths: () => null, points: { show: true, size: 9, space: 0 } };
  const chart = timeChart(page, {
    height: 210,
    series: services.map((service) => ({
      label: `${service} (${count(totals(service))})`,
      ...style(service),
    })),
    cursor: { y: false, drag: { setScale: false, dist: 8 } },
    hooks: {
      draw: [(plot) => marked() && shade(plot, ...marked())],
      setSelect: [
        (plot) =>
          zoom(
            ...[0, plot.select.width].map((offset) =>
              Math.round(plot.posToVal(plot.select.left + offset, "x") * 1e6),
            ),
          ),
      ],
    },
  });
  const start = (bucket) => activity.sinceMicros + bucket * activity.bucketMicros;
  const times = Array.from({ length: BUCKETS + 1 }, (_, bucket) => start(bucket) / 1e6);
  chart.plot.setData([
    times,
    ...services.map((service) => [...activity.counts[service], 0].map((each) => each || null)),
  ]);
  chart.plot.over.addEventListener("click", (event) =>
    jump(Math.round(chart.plot.posToVal(event.offsetX, "x") * 1e6)),
  );
  return chart;
}

function requestRow({ action, first }, { since, covers }) {
  const pick = () => since.pick(action.atMicros);
  const row = h(
    covers(action) ? "tr.revoked" : "tr",
    {},
    h("td", {}, time(action.atMicros)),
    h("td", {}, actionName(action)),
    h(
      "td.wide",
      {},
      first.writes.length > 0 ? lines(first.writes.map(write)) : value(first.input),
      first.outcome !== "done" && h("small", {}, ` ${first.outcome}: ${first.answer}`),
    ),
    h("td", {}, session.mayBlock && h("button.pick", { onclick: pick }, "Wrong from here")),
  );
  return Object.assign(row, { action });
}

function standing(principal, { blocked, repair, sinceMicros }) {
  return (
    blocked &&
    h(
      "p.banner.warn",
      {},
      `Blocked since ${moment(sinceMicros)}${blocked === principal ? "" : `, as ${blocked} is`}. See `,
      h("a", { href: link("repair", { id: repair }) }, `repair ${repair}`),
      ".",
    )
  );
}

export async function agentPage(page, { name: principal }) {
  const [chartBox, requests] = [h("div"), h("div")];
  const chosen = selector(await get("schema"), () => {
    chartBox.querySelector(".chart")?.plot.redraw();
    for (const row of requests.querySelectorAll("tbody tr"))
      if (row.action) row.classList.toggle("revoked", chosen.covers(row.action));
  });
  const { since, until } = chosen;
  const marked = () =>
    (since.micros || until.micros) && [since.micros ?? 0, until.micros ?? Infinity];
  const list = (from) => {
    const load = (cursor) =>
      get("principals/requests", { principal, sinceMicros: from, cursor, limit: REQUESTS });
    const draw = (items) =>
      table(
        ["Time", "Request", "What it wrote", ""],
        items.map((each) => requestRow(each, chosen)),
      );
    put(
      requests,
      card(
        from ? `Requests from ${moment(from)}` : "Its first requests",
        pager(load, draw, "No requests.", `requests from ${from}`),
      ),
    );
  };
  const jump = (from) => {
    remember("from", from);
    list(from);
  };
  const show = async (sinceMicros, untilMicros) => {
    const activity = await get("principals/activity", {
      principal,
      sinceMicros,
      untilMicros,
      buckets: BUCKETS,
    });
    const total = sum(Object.values(activity.counts).flat(), (each) => each);
    put(
      chartBox,
      h(
        "small",
        {},
        `${activity.complete ? "" : "Too many to count, so zoom in. At least "}${plural(total, "request")}; each bar is ${duration(activity.bucketMicros)}. Click to read the requests from that time. Drag to zoom. `,
      ),
      sinceMicros && h("button.link", { onclick: () => zoom() }, "Show all"),
      total > 0
        ? activityChart(page, activity, { zoom, jump, marked })
        : empty("Nothing in retained history. Check the name."),
    );
    list(recall("from"));
  };
  const zoom = (...range) => {
    remember("zoom", range);
    remember("from", range[0]);
    show(...range).catch((error) => put(chartBox, problem(error)));
  };
  await show(...recall("zoom", []));
  const blocked = region("div", (found) => standing(principal, found));
  page.every(2000, async () => blocked.show(await get("principals/standing", { principal })));
  return [
    h("h1", {}, principal),
    blocked,
    h("p.lead", {}, "Find the first request that is wrong. Everything before it stays."),
    h(
      "div.columns",
      {},
      h("div.stack", {}, card("Activity", chartBox), requests),
      h("aside", {}, revokeCard(principal, chosen)),
    ),
  ];
}
