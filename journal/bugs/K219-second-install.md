# K219

Installing again dropped pools and exclusions.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The options replaced what was stored.
- **Fix.** They add to it. `--no-pool` and `--include` take away.
- **Test.** `LifecycleTest.installingAgainKeepsWhatIsNotTakenAwayByName`.
