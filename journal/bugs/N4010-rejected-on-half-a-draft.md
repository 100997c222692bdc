# N4010: A request is rejected for good on half a draft

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** An agent took 50 from a balance of 500, and the other 450 through a call from a service that then went down. During the repair a customer's withdrawal of 100 was rejected with "Too little cash", which is final.

**Cause.** `Retrial` ran the request again on the key's draft, 50, and took that for the right value since no visit was queued. The caller's amendment was yet to come. A slow caller does the same as one that is down.
The same mistake was in its rule for guards: one that held on the live value and on the draft was trusted, though a handler may reject because a guard holds.

**Fix.** No draft is consulted. A rejection stands only if the handler fails whatever the wrong cells hold. See [the options](../one-fence.md#no-draft-is-trusted-any-more).

**What is left.** A value that the repair has not yet found wrong counts as right, as it does before the order. Had the agent taken all 500 through the absent service, the withdrawal would be rejected.
The only proof against that is to hold every rejection until the repair is sealed. `repair effects --would-succeed` lists such requests.

**Tests.** `RetrialTest`. Four of its five cases fail on 0.7.0.
