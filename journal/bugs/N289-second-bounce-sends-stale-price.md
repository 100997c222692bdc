# After a resent correction bounced too, a revoked price was mailed as the right one

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** "30 => 20" followed "20 => 10".

**Cause.** The new offshoot took what was right from the settled offshoot, which later repairs had passed over.

**Fix.** It takes that from the effect itself. See [the resent correction](N288-resent-correction-in-doubt.md).

**Test.** `BouncedCorrectionsTest.aSecondBounceIsMadeUpForWithWhatIsRightByNow`.
