# While a resent correction was in doubt, a later repair corrected twice, or lost the right mail

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** Ann got "20 => 10" twice. Bob's mail was withdrawn and never sent again.

**Cause.** After `failed`, the effect and its offshoot both acted for one message.

**Fix.** Only one of them acts at a time (`Family`). The other waits, and is listed with the reason. The effect takes over once the doubt has ended. Each confirmed correction is on record (`Told`), so what the recipient believes follows from the last one that has not failed.

**Test.** `BouncedCorrectionsTest`, with seeded stories of repairs, lost answers and late bounces that are judged by what the recipient last got.

**What failed.** Making them take turns was not enough. The stories then found four more ways to a wrong belief: [two corrections taken for one](N590-two-corrections-taken-for-one.md), a bounce that was reported after the price had come back, an offshoot that corrected a message which had been withdrawn, and one that became right without telling its origin. A doubt that had been left was at first dropped by the next repair, which an outside load script showed to lose a mail. It is now asked about again. With `leave` among the words, the first 23,000 seeds pass. The next failure is the story's own: it takes a question's `sent` for the mail in doubt, and so answers untruthfully.

**Cost.** Two keys in the entry for each correction.
