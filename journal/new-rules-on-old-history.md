# New rules on old history

**Problem.** Three rules came after 0.3.0, and each leaned on something that only the new release writes. On upgraded
data they gave wrong answers, and said nothing.

| Rule | What old history lacks | What happened |
|---|---|---|
| A fix by hand is asked about | The index of requests by amount | It counted twice, and a later delivery of the same size was asked about in its place |
| A failed call awaits a decision | Its entry on the list, or the doubt in a revision | The engine took it to be in doubt, but no operator saw it |
| An edited handler is noticed | A prefix scan's new end | The record could not answer the scan, so the edited code passed: 450 where 400 was right |

**Why the checks missed them.** The simulator runs one release, and the stored histories were written before the rules,
so they held no such case. `EditedHandlerTest` imitated old history with today's SDK. The first two showed when 0.3.0's
stopped clusters were [finished on the new engine](checking-the-engine.md). The third we found by asking why the upgrade
check's oracle disliked 1,449 records. Now `StoredLedgerTest` reads a history that the unchanged 0.3.0 wrote for the first
two rules. A new rule needs a new stored history, from the last release.

## Fixes by hand

We built only the last of these.

| Option | Why not |
|---|---|
| Index all history in the conversion | The stop would last as long as the history is |
| Index all history in the background | A repair soon after the upgrade waits for all of it, and most entries are never used |
| Search the counter's adds for each debt | Many revoked adds on one hot counter cost their number times its length |
| Walk a counter back from the upgrade to its first debt, once in an epoch, and index every amount | Chosen |

A debt is held back until its counter is indexed. Otherwise a later request pays it first, and the true fix, once found,
leaves the same number of debts open as before. Pairing stops there, and the later request stays paired.

An add that 0.3.0 had already taken back is not paired, even if its repair was still open at the upgrade. Questions belong to
the repair that takes an add back, and we did not reopen what was published.

## Failed calls

Leaving them off the list would keep the very fault: work that was acknowledged, and never done. No term finds them, so a
slow pass reads the old history once. It pins expiry, and waits for a directive, since the stored horizon may be behind the
coordinator's. A listed call whose record then expired would hold back expiry for good, with nothing to decide.

Today a call that finds no handler runs by itself when its code comes. For old calls that would happen at the upgrade, perhaps
weeks after somebody had made up for them by hand. So they are listed as `call-failed`, which offers `run`.

A call that failed again in a repair by 0.3.0 has a revision with no doubt. A published status never moves back, so the question
belongs to no repair, like that of a live call. The oracle still faults such a revision until it is decided: excusing it would
excuse today's engine too. A draft of that kind is judged afresh, which changes no value.

## The upgrade check

Its oracle compared a scan's recorded end with the one that today's SDK passes. It now takes both ends of a prefix as one, and
still compares the keys. The check takes minutes and needs a built release, so CI does not run it, and it broke unseen when a
replica's status gained two members.
