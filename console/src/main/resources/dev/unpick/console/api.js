// Calls the node that served the page. The token stays in this tab.

const TOKEN = "unpick-token";
const TRIES = 4;

export const session = {
  get token() {
    return sessionStorage.getItem(TOKEN);
  },
  signIn: (token) => sessionStorage.setItem(TOKEN, token),
  signOut: () => sessionStorage.removeItem(TOKEN),
  /** What the node says about the token, once signed in. */
  identity: null,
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

async function send(target, options) {
  const headers = { ...options.headers, Authorization: `Bearer ${session.token}` };
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(`../v1/${target}`, { ...options, headers }).catch(() => null);
    const body = response
      ? parse(await response.text())
      : {
          detail: "This node does not answer. Any other node serves the console too.",
          retryable: true,
        };
    if (response?.ok) return body;
    if (!body.retryable || attempt === TRIES)
      throw Object.assign(new Error(body.detail), { status: response?.status });
    await new Promise((resolve) => setTimeout(resolve, 250 * attempt));
  }
}

export const get = (path, parameters) => send(withQuery(path, parameters), {});

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Sending it again under the same key changes nothing. */
export function post(path, body, key) {
  const headers = { "Content-Type": "application/json", "Idempotency-Key": key };
  return send(path, { method: "POST", headers, body: JSON.stringify(body) });
}

/** Posts for one form. An order that is sent again unchanged has the same key. */
export function keyedPost(path) {
  const keys = new Map();
  return (order) => {
    const text = JSON.stringify(order);
    keys.set(text, keys.get(text) ?? newKey());
    return post(path, order, keys.get(text));
  };
}
