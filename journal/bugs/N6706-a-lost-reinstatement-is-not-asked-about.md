# After a restore had lost a reinstatement, a repeated revocation overwrote right values

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** One agent was revoked before the time of a restore, and reinstated after it. A second was then revoked. After the restore only that revocation was given again, and its `maybe-sent` was answered with `send`. A line went from 300 to 100 and its bill from 350 to 150, while the item still cost 300.
- **Cause:** The question that came with [N6511](N6511-a-take-over-writes-a-revoked-price-back.md) looked only for lost rulings that cancel a commit. A reinstatement leaves one that does not.
- **Fix:** Any lost ruling about an earlier commit counts until it has been repeated. The question is still asked only where the new values differ from the lost repair's, and it goes once the reinstatement has been given again.
- **Cost:** A lost order that nobody repeats, such as a revocation that was taken back, can raise the question needlessly. `send` answers it.
- **Not chosen:** A column for the time of a commit's own last ruling would be exact, but changes the journal's schema.
- **Left, by reading:** A ruling has one time. A step that brings only derived values renews it, and so hides a lost order about that same commit. Lost recasts now count too, but have no test.
- **Test:** `LostUndosTest.whileAReinstatementIsMissingItsPriceDoesNotGoUnasked`, which failed with 100 and 150 before the fix.
