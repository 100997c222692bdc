# N4203: After a failed upgrade, a restart switched a node with no order

- **Found by** an outside check of upgrades, by a model. A mended release was linked under the failed one's name, and two restarted nodes converted the data.
- **Cause.** `upgraded.json` outlived the failure, and had a name but no digest.
- **Fix.** The file has the decided digest, and only that build is started. A node that learns of the failure takes the file back to the switch before. 0.7.0 cannot be mended, so from there a mended build needs a new name. See [the design](../an-upgrade-is-one-decision.md).
- **Test.** `LastSwitchTest`.
