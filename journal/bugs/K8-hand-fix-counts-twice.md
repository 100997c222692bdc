# Some fixes by hand counted twice, unasked

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** A fix in two parts, a total of over 1,000 adds, and a total or a call behind a floor check all left the counter wrong.
- **Cause:** Fixes were found only by their amounts, and sales were left out so that they raised no questions.
- **Fix:** While something is owed on a counter that no matching add has paid, its first other add in that direction is asked about (`UnmatchedDebts`). An `undo` that leaves something
  open passes the question to the next add. Adds are now indexed by counter and direction, so a counter that only rises costs one probe.
- **The same mistake elsewhere:** Only a cancelled add was a debt. A cancelled set of a counter, and an overcharge that a replay makes smaller, were fixed by hand with no question too. They are debts now.
- **Test:** `FixByHandTest`, from `oneInTwoPartsIsAskedAboutUntilBothAreUndone` on, and `HandFixTest`.

| Option | Why not |
|---|---|
| Ask about later adds until their sum covers the debt | 400 revoked restocks of 1 would question 200 sales of 2 |
| Only adds no larger than the debt | Somebody who counts the shelf adds 32 for 30 |
| Put the question on the cancelled action | It would be listed as awaiting a decision and not as undone, and `undo` could not name the fix |
| Ask about facts too | On the bad night nearly every overbilled account has a later payment, and every released product a later delivery |
| A debt for an add that grows | The next ordinary sale of every underpriced product has that direction, and often that amount |

**Top-ups.** Where a replay makes an add larger, the difference is now owed too, but only a request of just that amount pays it (`Recount.adjustments`). Calls and sales do not.
`FixByHandTest.soIsTheTopUpOfAChargeThatItsPriceHadMadeTooLow` shows it, and was an expected failure.

**Still open.** A top-up of another amount, and a fix of another amount through a fact (`soIsATopUpOfAnotherAmount`, which is expected to fail). A clerk who adds 60 for a missing 63 leaves the same record as a till that sells for 60,
and the one must be undone and the other not. A question would have to go to the next charge of every underpriced account, and the next payment of every overbilled one: about one for each damaged row, and nearly all needless.
That would bury the real ones in their group, which gets one `keep`. A fix that cites its read is always asked about.

| Seed 1, one run each, on a busy machine | Before | After | After the later fixes |
|---|---|---|---|
| `demo --rate 1500`: questions about fixes by hand | 50 | 51 | 49 |
| `lab bench night --history 0 --scale 0.3 --rate 2500`: the same, of all decisions | 74 of 730 | 77 of 738 | 69 of 724 |
| Its log bytes for each repaired action | 837 | 919 | 932 |
| Its repair, in CPU and in wall seconds | 67 and 14 | 66 and 22 | 50 and 7 |

TPC-C's payments are no facts, since they read. Its two repairs now ask about 57 and 73 of them, of 581 and 833 changed actions, where they asked nothing. One order answers a handler's group.
A load on 50 services asked about 29 sales, among 1,227 decisions.

**Cost.** One more posting for each add that is no fact's. History from before 0.4.0 has none, so there a repair reads a counter's later adds until it meets one in the right direction.
Two tests had demanded that no sale is asked about, which was the bug. They now demand that only the first is.

**Later.** 0.5.0 lists the candidates in one question for each counter. What that left open is in [K204](K204-fixes-through-facts.md).
