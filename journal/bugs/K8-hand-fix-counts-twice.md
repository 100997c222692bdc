# Some fixes by hand count twice, unasked

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** A fix in two parts, a total of over 1,000 adds, and a total or a call behind a floor check all left the counter wrong.
- **Cause:** Fixes are found by their amounts, and sales are left out so that they raise no questions.
- **Fix:** None. It is open.
- **Test:** `FixByHandTest.oneInTwoPartsDoesNotCountTwiceUnasked`, which is expected to fail.
- **Also:** Two ways were considered, and neither was built. Lifting the cap and the exclusions matches ordinary sales, and that flood was not measured. Asking once for each counter needs a walk over its later adds, which a repair now avoids.
