// A row's history: who wrote each value, and what repairs made of it.

import { get, read, session } from "./api.js";
import { card, empty, form, h, pager, problem, put, select, table } from "./dom.js";
import { badge, link, moment, time, words } from "./format.js";
import { sourcesLink } from "./sources.js";
import { actionName, lines, rowLink, value, whyLink, write } from "./values.js";

const PAGE = 25;

function versionRow({ action, writes, original, repairs }) {
  const changed =
    original &&
    JSON.stringify(original.map((each) => each.after)) !==
      JSON.stringify(writes.map((each) => each.after));
  const last = repairs.at(-1);
  return h(
    "tr",
    {},
    h("td", {}, time(action.atMicros)),
    h("td", {}, actionName(action)),
    h(
      "td.wide",
      {},
      lines(writes.map(write)),
      changed &&
        original.length > 0 &&
        h("div.former", {}, h("small", {}, "First wrote"), lines(original.map(write))),
    ),
    h(
      "td",
      {},
      repairs.map((mark) =>
        h(
          "a.quiet",
          { href: link("repair", { id: mark.repair }) },
          badge(mark.status, `${words(mark.status)} in repair ${mark.repair}`),
        ),
      ),
    ),
    h("td", {}, last && whyLink(action.id, last.repair)),
  );
}

/** The row as it is stored now. */
function current({ service, table: name, key, field }) {
  const element = h("div", {}, empty("Loading…"));
  const row = ([column, content]) =>
    h("tr", {}, h("td", {}, column), h("td.wide", {}, value(content)));
  const draw = ({ fields }) =>
    fields
      ? table(["Field", "Value"], (field ? [[field, fields[field]]] : Object.entries(fields)).map(row))
      : empty("The row does not exist.");
  read({ service, table: name, key }).then(
    (found) => put(element, draw(found), h("small", {}, `Read at ${moment(Date.now() * 1000)}.`)),
    (error) => put(element, problem(error)),
  );
  return card("Current value", element);
}

function listing({ service, table: name, key, field }) {
  if (key) {
    const load = (cursor) =>
      get("cells/history", { service, table: name, key, field, cursor, limit: PAGE });
    const draw = (items) =>
      table(["Time", "Action", "Writes", "Repairs", ""], items.map(versionRow));
    return card(
      `History of ${name} ${key} ${field ?? ""}`,
      session.identity.role !== "staff" && h("p", {}, sourcesLink({ service, table: name, key, field })),
      pager(load, draw, "No retained action wrote this. Check the key."),
    );
  }
  const load = (cursor) => get("export/rows", { service, table: name, cursor, limit: PAGE });
  const draw = (items) => {
    const fields = [...new Set(items.flatMap((row) => Object.keys(row.fields)))];
    const row = (each) =>
      h(
        "tr",
        {},
        h("td", {}, rowLink(`${service}.${name}`, each.key)),
        fields.map((column) => h("td", {}, value(each.fields[column]))),
      );
    return table(["Row", ...fields], items.map(row));
  };
  return card(`Rows of ${service}.${name}`, pager(load, draw, "The table is empty."));
}

export async function rowsPage(page, cell) {
  const { services } = await get("schema");
  const tables = new Map(
    services.flatMap((service) =>
      service.tables.map((each) => [`${service.name}.${each.name}`, each]),
    ),
  );
  // An attached database's tables are in no schema. Unpick has only their history.
  const named = `${cell.service}.${cell.table}`;
  const isStored = tables.has(named);
  if (cell.table && !isStored) tables.set(named, { fields: cell.field ? [{ name: cell.field }] : [] });
  const fields = h("span");
  const listFields = () =>
    put(
      fields,
      select(
        { "aria-label": "field" },
        [["", "Every field"], ...(tables.get(chosen.value)?.fields ?? []).map((each) => each.name)],
        cell.field,
      ),
    );
  const chosen = select(
    { "aria-label": "table", onchange: listFields },
    [...tables.keys()],
    named,
  );
  const key = h("input", { name: "key", placeholder: "Key, or empty to browse", value: cell.key });
  listFields();
  const show = () => {
    const [service, ...name] = chosen.value.split(".");
    const address = link("rows", {
      service,
      table: name.join("."),
      key: key.value,
      field: fields.firstChild.value,
    });
    if (new URL(address, location.href).hash === location.hash) page.reload();
    else location.hash = address;
  };
  return [
    h("h1", {}, "Rows"),
    h("p.lead", {}, "See who wrote a value, and what repairs made of it."),
    form("form.inline", show, chosen, key, fields, h("button.primary", { type: "submit" }, "Show")),
    isStored && cell.key && current(cell),
    cell.table && listing(cell),
  ];
}
