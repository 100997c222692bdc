# N4010: A request is rejected for good on half a draft

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** An agent took 50 from a balance of 500, and the other 450 through a call from a service that then went down. During the repair a customer's withdrawal of 100 was rejected with "Too little cash", which is final.

**Cause.** `Retrial` ran the request again on the key's draft, 50, and took that for the right value since no visit was queued. The caller's amendment was yet to come. A slow caller does the same as one that is down.
The same mistake was in its rule for guards: one that held on the live value and on the draft was trusted, though a handler may reject because a guard holds.

**Fix.** No draft is consulted. A rejection stands only if the handler fails whatever the wrong cells hold. See [the options](../one-fence.md#no-draft-is-trusted-any-more).

**A value that only an absent caller has spoilt.** Had the agent taken all 500 through the absent service, nothing was known to be wrong, and the withdrawal was rejected for as long as the outage lasted.
The coordinator now names the partitions that it waits for, also where no round can be held. A rejection waits if one of them has called its key in the time under repair, and a cell that it read has been written in that time (`AbsentCallers`).
So a rejection that is right waits too under such a key. That costs two looks into the index, for rejections in an outage only.

**A limit.** Any other value that the repair has not yet found wrong counts as right, as it does a moment before the order. That is so until the caller counts as absent, through a third service, and while the drafts have yet to reach the value.

| Also considered, by argument | |
|---|---|
| Hold every rejection until all drafts are final | The only proof, since a replay can add a write to any cell. Each "out of stock" in the cluster would be refused for the whole repair, and for any outage in it. Promise 5 allows that only for rows under repair |
| Hold those that read a field within the absent services' reach | The same, unless the code has declarations |
| Hold those that read a cell which was written above the frontier | Nearly the same in a large repair, and still no proof |

The rejecting partition's store is the same whether the far request was the agent's or a customer's. One calls for a wait, and the other for an answer. `repair effects --would-succeed` lists such requests.

**`Retrial.isOnlyRewritten`** was read again for this. It proves nothing final, and need not: it only finds that a field which a drafted insert or delete has marked has the same value in the draft. That field is then like any that has not been found wrong.
So it does not matter that `OpenKeys.isIdle` overlooks visits that wait in the store.

**Tests.** `RetrialTest`. Four of its first five cases fail on 0.7.0. `butItDoesWaitOnceThatCallerIsKnownToBeAbsent` was seen to fail, and `norDoesOneThatOnlyAnAbsentCallerHasSpoilt` shows the limit.
