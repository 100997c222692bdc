# N1318: a stray file stopped the backup

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** With `.DS_Store` in its folders the backup stood still, and `restore` refused.
- **Cause:** Every listed name was taken for the backup's own.
- **Fix:** Each folder's names have a form, and others are neither read nor deleted.
- **Test:** `UntrustedPlaceTest.strangersFilesAreLeftAlone`.
