# A posting that is kept under another cause changes its answer unasked

**Found by** an outside check of the repair engine's fixes, by a model. **Open.**

**How it shows.** An agent spoils a ledger's rate and raises its cap. After the revocation a posting is over the cap, and so `now-rejected`. Its nearest run has the right rate.
It is kept. The ledger then has 200, 9,000 stays charged, and nothing is open.

**Cause,** by reading. `Judge.judge` asks `SideQuestions` only about a revision with no doubt, and a kept doubt is still one. A revision has room for one doubt.

**Test.** None yet.
