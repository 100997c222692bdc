// Signs on through the firm's provider, which sends the browser back here with a code.

import { get, newKey, post, session } from "./api.js";
import { form, h, put } from "./dom.js";

const STARTED = "unpick-sign-on";
const redirectUri = location.origin + location.pathname;

async function start() {
  const { url, secret, state } = await post("sign-on/start", { redirectUri }, newKey());
  sessionStorage.setItem(STARTED, JSON.stringify({ secret, state, page: location.hash }));
  location.assign(url);
}

/** Stays empty unless the cluster has a provider. */
export function signOnOffer() {
  const place = h("div");
  const offer = ({ issuer }) =>
    issuer &&
    put(
      place,
      form(
        "form.stack",
        start,
        h("button.primary", { type: "submit" }, `Sign on with ${new URL(issuer).hostname}`),
      ),
    );
  // A node that does not answer says so when the token is tried.
  get("sign-on").then(offer, () => {});
  return place;
}

/** Takes the provider's answer, if the address has one, and returns to the page that was wanted. */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return;
  const started = JSON.parse(sessionStorage.getItem(STARTED));
  sessionStorage.removeItem(STARTED);
  history.replaceState(null, "", redirectUri + (started?.page ?? ""));
  if (started?.state !== answer.get("state"))
    throw new Error("This tab did not start that sign-on. Try again.");
  if (!answer.has("code"))
    throw new Error(
      `The provider refused: ${answer.get("error_description") ?? answer.get("error")}`,
    );
  const finish = { secret: started.secret, code: answer.get("code"), redirectUri };
  const { token, renewal } = await post("sign-on/finish", finish, newKey());
  session.signIn(token, renewal);
}
