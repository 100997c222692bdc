// How far a repair's outside effects have got, and the release of those that wait for decisions.
import { get, post, session } from "./api.js";
import { confirmWithReason, field, h, problem, put, table } from "./dom.js";
import { badge, count, plural, sum, words } from "./format.js";
import { effectsAndMoney } from "./money.js";

function release(id, number) {
  const size = h("div", {}, "Adding up what waits…");
  get(`repairs/${id}/cost`).then(
    ({ waiting }) => put(size, `This lets up to ${effectsAndMoney(number, waiting)} go out, which cannot be called back.`),
    (error) => put(size, problem(error)),
  );
  const messages = h("input", { name: "messages", type: "checkbox" });
  const body = [
    size,
    h("p", {}, "They leave as they are now. A decision may then lead to a second correction."),
    field("Even messages", messages, "Also those about steps that have not been carried out."),
  ];
  confirmWithReason({ title: "Release what waits", body, verb: "Release" }, (reason, key) =>
    post(`repairs/${id}/release`, { reason, evenMessages: messages.checked }, key),
  );
}

function waiting(id, counts) {
  const number = sum(counts, (each) => each.waiting);
  return (
    number > 0 &&
    h(
      "p.banner.warn",
      {},
      `Waiting for open decisions: ${plural(number, "outside effect")}. `,
      session.mayOperate && h("button.link", { onclick: () => release(id, number) }, "Release them…"),
    )
  );
}

export function compensations(id, counts) {
  const row = ({ service, kind, statuses, leftWrong }) =>
    h(
      "tr",
      {},
      h("td", {}, `${service} · ${kind}`),
      h(
        "td.wide",
        {},
        h(
          "div.chips",
          {},
          Object.entries(statuses).map(([status, number]) =>
            badge(status, `${count(number)} ${words(status)}`),
          ),
          leftWrong > 0 && badge("warn", `${count(leftWrong)} of these left wrong`),
        ),
      ),
    );
  return counts.length > 0 && [waiting(id, counts), table(["Outside", ""], counts.map(row))];
}
