# `leave` on a refused void also dropped the right effect behind it

**Found by** an outside check of leads, by a model.

**How it showed.** The provider kept a bot's 999, the clerk's 10 was never sent, and no question was open.

**Cause.** Both are one entry, and `left` covered all its steps.

**Fix.** `leave` covers the one step. The right effect is then asked about as `replaces-left`. If it is sent, the wrong one becomes an entry of its own, listed as standing.

**Test.** `PeoplesWordsTest.theRightEffectIsAskedAboutOnceTheWrongOneIsLeft`.

**Cost.** One more question. The action that first sent the wrong effect is still listed as `undone`, with a note of where that has passed to.

**Its first script** ran two cases on one cluster, and expected one open question in all. The first case now rightly leaves `replaces-left` open. With each case looking only at its own questions, both pass, and the first still fails on the old code.
