# A redo of two revocations brings the revoked price back

**Open.**

- **Found by:** An outside check of the core, by a model.
- **How it shows:** A purchase at a bot's 999 is repaired to 10. A second revocation makes it `now-rejected`, and it keeps 10. A resume loses both. After the redo it keeps 999, and is asked about again. The card still holds 10.
- **Cause:** A [redo](../going-back-in-time.md#repairs) judges each action once, under all rulings, so the first repair's run is never made.
- **Tried:** The run that an amendment or a patch had made is now [worked out again](N401-redo-rewrites-a-fact.md), since it saw the values on record. That does not carry over. The lost run saw some of today's values and some of the recorded ones, and nothing in the partition says which:
  the same two revocations in the other order leave the same values, and there 999 is right. Only to redo each repair by itself would tell, and peers that are ahead cannot answer as of an earlier repair.
- **Test:** `RedoneOrdersTest.anActionInDoubtKeepsTheRunOfAnEarlierLostRepair`, which is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
