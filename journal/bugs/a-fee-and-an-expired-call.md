# A fee with too few approvals, and an expired call that runs again

The simulator found them: `./unpick lab simulate --seeds 1 --seed S --trace`.

## 190548550663: the check was wrong

`MovesArePermitted` says that too few have allowed the 60 EUR fee for sale 7's label. The fee is a result of the label.

**The promise.** What a repair [causes afterwards](../../docs/reference/repair.md), results included, counts towards its limit, and waits if it passes that.

**Proven, by the trace.**

- Repairs 4, 6 and 3 changed the unsent label, in that order. Repairs 4 and 3 asked for the same one, for 20 EUR, and both list it.
- When it left, the check had charged 200 of repair 3's 215 EUR. So it charged the label to repair 4, and expected the fee from repair 4 alone, whose 100 EUR were then spent.
- Repair 3 asked for approval again, for 260 EUR. The fee left only after two operators had allowed that.

- Printing the engine's claims shows that it charged the label to repair 4, and the fee to repair 3. Each was within what two operators had allowed for that repair.

**The engine's rule** is `Entry.payer`. An unsent effect stays on the first repair that is still on its way to it. Once it has left, none is, so its result goes to the latest that lists it.
Repair 3 did cause this fee: without it repair 6's label would have left, with another fee. Sales 7 and 10 were rightly not charged to it, since repair 4's approvers had read and allowed those very payments.

**Root.** The check took a result to be on the same approval as its effect, which the manual did not promise. The manual now says where each counts.

| Option | Verdict |
|---|---|
| The engine charges a result to its effect's payer | No promise needs it, and each entry would have to store that payer until its result has run |
| The check accepts any repair that asked for the label | It passes, and is wider than needed |
| It accepts the label's payer, or the latest repair that asked for that label | Chosen. The fee still uses up that approval, with its number of approvers |

`MovesArePermittedTest` shows that the fee uses the approval up, and that a repair which asked for another label cannot pay for it.

## 190548550788: the engine is wrong

**The promise.** A call runs exactly once. This one ran twice, and it asks for a payment and a posting. Whether those left twice was not checked.

**Proven, by printing from the oracle and from `CallRecovery`.**

- Call `n9` of action `1893456000222314.6` ran in partition 2 at once. Forty days later every partition lost the end of its log. Neither the caller nor that run was lost.
- Partition 2 searched for missing calls from `1893456000222313`. When the caller's page arrived, its horizon was `1894323675292252`, ten days later than that.
- It found no record of the call, and ran it again.
- The seed passes if it takes no call whose caller is behind the horizon.

**Root.** `CallRecovery.begin` holds the search to the horizon only once. If the horizon moves during the search, `receive` takes a call that it can no longer find for one that never ran.

**The trial patch was not enough.** It took no call whose caller was behind the horizon, and so would have skipped one that really was lost. `begin` did that already: `ExpiryAmidRecoveryTest` cuts two partitions apart after a resume, for longer than retention.
A lost call then never ran, and a call whose caller was lost was never undone. We had guessed that the redo holds expiry back, but it does not wait for the search.

**Fixed**, by two rules.

- A missing record proves something only above the horizon of whoever misses it. The callee runs no call from behind its own. The caller offers none from behind its own, and takes no caller there for lost.
- Nothing expires from the time that a partition finds a loss until every peer has answered it, and its links and searches are settled. A register carries that over to the next leader.

| Option | Why not |
|---|---|
| Only hold expiry back | The horizon may have moved before the loss, and a partition that went back hears of that later |
| Let the callee put off its own expiry | The caller has dropped the call by then, or will at any moment |

**What no design recovers.** A call whose caller had expired before the callee lost it is in no store. That takes a survivor, or a call, that is older than retention. For such a call we were wrong: [its caller can be kept](K404-a-late-call-and-an-expired-caller.md).
