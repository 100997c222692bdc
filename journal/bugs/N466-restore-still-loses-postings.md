# A restore from one folder still loses postings

**Found by** an outside check of the fixes, by a model.

It is [N446](N446-going-on-from-a-minority.md), seen again between the fix of [N441](N441-resumed-ledger-loses-postings.md) and its own. Such a restore had no resume and no witness, so no redo began. The fix and the tests are N446's.

The finder's second script puts back one group's folder alone, with one replica. Nothing tells that group of its loss, and the runbook has every folder restored together.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
