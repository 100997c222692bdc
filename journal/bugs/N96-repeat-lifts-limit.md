# `revoke --apply` lifted the limit of a withheld repair

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** 300 withheld mails went out.
- **Cause:** The repeat approved the earlier repair again, with no limit. So did `reinstate --apply`.
- **Fix:** A repeat approves only a plan.
- **Test:** `RepeatedOrdersTest.aRepeatLiftsNoLimit`.
