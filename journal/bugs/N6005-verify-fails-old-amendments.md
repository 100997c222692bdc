# N6005: After an upgrade, `verify` failed a right repair of 0.7.0

- **Found by** an outside check of the last fixes, by a model. [N5501's fix](N5501-an-amendment-passes-to-another-numeric-id.md) had caused it.
- **How it showed.** 0.7.0 had added an amended discount to a repaired price. This release's `verify` demanded a decision there.
- **Cause.** The oracle judged every revision by today's rule.
- **Fix.** For an action of an earlier release it also takes the input on record, if that is the offered one with each change made to some item of its list.
- **Not changed.** The next repair that replays such an action asks about it, as the upgrade notes say. The finder's script calls that wrong. 0.7.0's rule would avoid it, but that rule charged tea at a piano's price, and nothing tells the two cases apart.
- **Test.** `AmendedLinesTest.anEarlierReleaseMayHaveGivenAChangeToAnItemThatDiffers_butNothingElse`, and the script for `verify` itself.
