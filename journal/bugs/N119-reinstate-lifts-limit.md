# `reinstate --apply` lifted the limit of a withheld reinstatement

- **Found by:** An outside check of the core, by a model.
- **How it showed:** 50 withheld payments went out.
- **Cause:** That of [N96](N96-repeat-lifts-limit.md).
- **Fix:** A repeat approves only a plan.
- **Test:** `RepeatedOrdersTest.aRepeatLiftsNoLimit`.
