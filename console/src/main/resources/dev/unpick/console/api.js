// Calls the node that served the page. The token stays in this tab.

import { noteMissing } from "./missing.js";

const TOKEN = "unpick-token";
const RENEWAL = "unpick-renewal";
const TRIES = 4;

export const session = {
  get token() {
    return sessionStorage.getItem(TOKEN);
  },
  signIn(token, renewal) {
    sessionStorage.setItem(TOKEN, token);
    sessionStorage.setItem(RENEWAL, renewal ?? "");
  },
  signOut: () => [TOKEN, RENEWAL].forEach((item) => sessionStorage.removeItem(item)),
  /** What the node says about the token, once signed in. */
  identity: null,
  get mayInspect() {
    return this.mayBlock || this.identity?.role === "auditor";
  },
  get mayBlock() {
    return this.mayOperate || this.identity?.role === "on-call";
  },
  get mayOperate() {
    return this.identity?.role === "operator";
  },
};

/** A number that a double would alter, such as 1.10. It is shown and sent back as it was written. */
class Exact {
  constructor(source) {
    this.source = source;
  }
  valueOf() {
    return Number(this.source);
  }
  toJSON() {
    return JSON.rawJSON(this.source);
  }
}

export const isObject = (value) => value?.constructor === Object;

export function parse(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === "number" && context.source !== String(value)
      ? new Exact(context.source)
      : value,
  );
}

export function withQuery(path, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value != null && value !== "");
  return given.length === 0 ? path : `${path}?${new URLSearchParams(given)}`;
}

/** The problems that a node gives only after it has looked the order's key up. */
const SURE = /:(conflict|key-reused)$/;

/** Null if no whole answer came from a node. */
async function exchange(target, options) {
  try {
    const response = await fetch(`../v1/${target}`, options);
    return { ok: response.ok, status: response.status, body: parse(await response.text()) };
  } catch {
    return null;
  }
}

/** Requests share one, since a provider may end the session if a renewal is used twice. */
let renewing = null;

/** Returns the problem, if it is one that may pass. */
async function renew(secret, refused) {
  const answer = await exchange("sign-on/finish", { method: "POST", body: JSON.stringify({ secret }) });
  // The person may have signed out meanwhile. An answer with no token still has the next secret.
  if (answer?.ok && session.token === refused) session.signIn(answer.body.token ?? refused, answer.body.renewal);
  const problem = answer?.ok ? answer.body.refusal : (answer?.body ?? { retryable: true });
  return problem?.retryable ? problem : null;
}

/** Whether the session has a newer token than one that was refused. Throws if it may yet get one. */
async function renewed(refused) {
  const secret = sessionStorage.getItem(RENEWAL);
  if (secret && session.token === refused) {
    renewing ??= renew(secret, refused).finally(() => (renewing = null));
    const problem = await renewing;
    if (problem) {
      const message = `Your sign-on cannot be renewed just now. ${problem.detail ?? ""}`;
      throw Object.assign(new Error(message), { status: 503 });
    }
  }
  return session.token && session.token !== refused;
}

/** The keys of the orders that have had no answer, and may have been carried out. */
const doubted = new Set();

async function send(target, options, takesPartial) {
  const key = options.headers?.["Idempotency-Key"];
  // A header cannot carry such a character, and the request would fail as if the node were down.
  const [stray] = session.token?.match(/[^!-~]/u) ?? [];
  if (stray) {
    const message = `The token has “${stray}” in it. Copy it again, whole.`;
    throw Object.assign(new Error(message), { status: 401 });
  }
  for (let attempt = 1; ; attempt++) {
    const { token } = session;
    const headers = { ...options.headers, Authorization: `Bearer ${token}` };
    const answer = await exchange(target, { ...options, headers });
    const mayRenew = answer?.status === 401 && attempt < TRIES;
    if (mayRenew && (await renewed(token))) continue;
    const partial = takesPartial && answer?.status === 503 && answer.body.partial;
    if (answer?.ok || partial) {
      noteMissing(target, partial?.missing);
      return partial ? partial.known : answer.body;
    }
    const { detail, retryable, type } = answer?.body.detail
      ? answer.body
      : {
          detail: "This node does not answer. Any other node serves the console too.",
          retryable: true,
          type: ":unavailable",
        };
    if (SURE.test(type)) doubted.delete(key);
    else if (key && type.endsWith(":unavailable")) doubted.add(key);
    if (!retryable || attempt === TRIES) {
      const inDoubt = doubted.has(key);
      const doubt = ". It may have been carried out. Sending it again is safe.";
      const message = inDoubt ? detail.replace(/\.?$/, doubt) : detail;
      throw Object.assign(new Error(message), { status: answer?.status, inDoubt });
    }
    await new Promise((resolve) => setTimeout(resolve, 250 * attempt));
  }
}

/** A listing comes without the groups that are silent, and a banner names them. */
export const get = (path, parameters) => send(withQuery(path, parameters), {}, true);

export const getWhole = (path, parameters) => send(withQuery(path, parameters), {});

export const read = (row) => send("get", { method: "POST", body: JSON.stringify(row) });

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Sending it again under the same key changes nothing. */
export function post(path, body, key) {
  const headers = { "Content-Type": "application/json", "Idempotency-Key": key };
  return send(path, { method: "POST", headers, body: JSON.stringify(body) });
}

const PLAN_STATES = ["waiting", "drafting", "planned"];

/**
 * Posts for one form. An order that has had no answer is repeated under its key and with its first
 * reason, also after a reload. If that one has since ceased to be a plan, this is another order.
 */
export function keyedPost(path) {
  const name = `unpick-unanswered ${path} of ${session.identity.principal}`;
  let last = JSON.parse(sessionStorage.getItem(name));
  const answered = () => {
    last = null;
    sessionStorage.removeItem(name);
  };
  return async function draft({ reason, ...order }) {
    const text = JSON.stringify(order);
    const repeats = last?.text === text;
    if (repeats) doubted.add(last.key);
    else last = { text, reason, key: newKey() };
    try {
      sessionStorage.setItem(name, JSON.stringify(last));
    } catch {
      // It is too long for the tab to keep. This page still has it.
    }
    try {
      const answer = await post(path, { ...order, reason: last.reason }, last.key);
      answered();
      return repeats && !PLAN_STATES.includes(answer.state) ? draft({ reason, ...order }) : answer;
    } catch (error) {
      if (!error.inDoubt) answered();
      throw error;
    }
  };
}
