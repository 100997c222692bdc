# After a superuser's upgrade, the installation's own role could not install again

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** `attach install` failed with `must be owner of function lacks_name`.
- **Cause:** The upgrade handed over its new tables and views, and not its new functions.
- **Fix:** Each installation ends by handing over its functions.
- **Test:** `HostedTest.andItsNewFunctions_soTheOwnerCanInstallAgain`.
