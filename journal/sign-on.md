# Sign-on

**Problem.** In a trial by a new user, every operator needed the signing key, and whoever had it could act as anybody. So no rule about who
approves could mean anything.

**Agents send the provider's token as it is.** Their platforms already fetch and renew such tokens. A node checks tokens on its I/O thread, so
Nimbus's caching key source would not do: it fetches on a miss. A thread of its own fetches instead. A token with an unknown key is refused as
`unavailable` until a fetch that began after it has ended, and only then as unauthenticated. A fixed "fetched lately" window was the first idea, but
a key added within the window would get a final refusal. Each token's signature is checked once, and remembered by its digest.

**People exchange theirs for a session.** The other design, which Kubernetes uses, sends the ID token and renews it. ID tokens often last five
minutes, so the console, `repair watch`, `import` and `mirror` would each have needed renewal, and an incident would stop when the provider does. The price
is that closing an account at the provider takes up to eight hours. Revoking the name is immediate.

**The node talks to the provider, also for browsers.** So the console needs no library and no hole in its content security policy, a client
secret is possible, and the flow is written once. The node keeps nothing between the steps.

**Terminals use the device grant.** A redirect to loopback fails over SSH, where operators often are.

**A session has no date of issue.** With no leader anywhere, orders about replicas accept a fresh token as proof of holding the keys. A revoked
operator could have got a fresh session.

It was tried against `oidc-provider` 9.17 only, with a public client. The cost of a first signature check was not measured.
