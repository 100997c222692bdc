// Replaying a faulty version's actions with the mended one.

import { get, keyedPost, session } from "./api.js";
import { card, empty, field, form, h } from "./dom.js";
import { link } from "./format.js";

export async function patchPage() {
  if (!session.mayOperate) return card("Patch", empty("Only an operator can patch."));
  const known = (await get("schema")).services.flatMap((service) =>
    service.handlers.map(({ name }) => h("option", { value: `${service.name}.${name}` })),
  );
  const name = h("input", { name: "handler", list: "handlers", required: true });
  const version = (which) => h("input", { name: which, type: "number", min: 1, required: true });
  const moment = (which) => h("input", { name: which, type: "datetime-local", step: 1 });
  const [from, to, since, until] = [version("from"), version("to"), moment("since"), moment("until")];
  const reason = h("input", { name: "reason", required: true, maxlength: 1000 });
  const iso = (input) => (input.value ? new Date(input.value).toISOString() : undefined);
  const send = keyedPost("patches");
  const draft = async () => {
    const [service, handler = ""] = name.value.trim().split(".");
    const { id } = await send({
      service,
      handler,
      from: from.valueAsNumber,
      to: to.valueAsNumber,
      since: iso(since),
      until: iso(until),
      reason: reason.value,
    });
    location.hash = link("repair", { id });
  };
  return h(
    "div.medium.stack",
    {},
    h("h1", {}, "Patch a handler"),
    h(
      "p.lead",
      {},
      "Deploy the mended version first. What the faulty one did is replayed with it, and only what differs is repaired.",
    ),
    card(
      "Patch",
      form(
        "form.stack",
        draft,
        field("Handler", name, "As service.handler."),
        h("datalist", { id: "handlers" }, known),
        field("Faulty version", from),
        field("Mended version", to, "The same, if it was edited in place."),
        field("Wrong since", since, "Empty for all that it did."),
        field("Until", until, "Empty for up to the deployment."),
        field("Reason", reason),
        h("button.primary", { type: "submit" }, "Draft a plan"),
      ),
    ),
  );
}
