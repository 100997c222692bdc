# N2141: Repeating one stale call dropped another's answer too

- **Found by** an outside check of the clients' fixes, by a model. A session had two stale answers. It repeated both calls, and only the second was saved. A write from the first answer then passed unasked.
- **Cause.** In Java and Python, a repeat that was refused counted as made.
- **Fix.** As on the command line, it is only left out of other repeats. It goes when its own call has a new answer.
- **Test.** `NoReadIsLostTest.twoStaleRejectionsDoNotKeepEachOtherFromBeingMadeAgain`, whose new refusal was missing in both before the fix. A case of `CitationsTest` had demanded the bug, and now demands the repeat.
- **Cost.** One more repeat.
