# N2362: the Java client refused an earlier release's feed

- **Found by** the upgrade check from c61fad5d.
- **How it showed:** "origins is missing".
- **Cause:** That new member was required. No run had met it, since [the load never began before the upgrade](K318-upgrade-check-had-few-orders.md).
- **Fix:** It is optional.
- **Test:** `JsonTest.readsTheFeedOfANodeThatIsNotUpgradedYet`, which fails with the fix taken out.
