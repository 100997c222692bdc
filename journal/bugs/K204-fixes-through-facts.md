# K204: A fix through a fact is not listed, and a sale is called likely

Found in a reading of the manual and the journal, by a model. K132 is the same list.

**Cause.** Facts were left out of the index of adds, to keep lists short. Any add of a matching amount was `likely`.

**Fix.** Every add is listed, and older history is searched by row. Only a request whose input has the amount is `likely`. Lists get longer where payments are facts.

**What cannot be fixed.** The script demands no question when a table that was charged 10 too little then buys cake for 10. A waiter who rings up a cake to recover those 10 leaves the same record, and K8's script demands that a fix through a call is listed. So the sale is still listed, but not as likely, and the script still fails.

**Plans** (K132). The search ran only as a row switched. A plan's jobs now run it for each counter that they redraft, and keep the list in the plan's own space, so it goes with the draft.
It is made anew when the plan is applied, and is no open question until then. That costs a plan one search and one stored entry for each counter, which was not timed.

**Tests.** `FixByHandTest.aFactIsListedWhateverItsAmount`, and `aSaleWhoseAmountNobodyChoseIsListed_butNotAsLikely`. The three about plans in `FixesInOpenRepairsTest` were seen to fail first. `FixByHandTest.aPlainSaleRaisesNoQuestion` is expected to fail.
