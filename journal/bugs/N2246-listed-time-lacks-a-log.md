# N2246: a listed time lacked a part of a log

- **Found by** `RandomPlaceFaultsTest`, in seed 6 of 100.
- **How it showed:** The restore of that time was refused.
- **Cause:** The store had lost the marker of a gap, so one window held two chains. The audit let the later chain vouch for the times before its first base.
- **Fix:** Each step of the audit ends before any group's next chain. It finds the gap again, and marks it.
- **Test:** `RandomPlaceFaultsTest.alsoThoseOfSeed6`, seen to fail.
- **Wrong guess:** That the seed's clock, 27 days ahead, was the cause.
- **Cost:** One more listing for each group in each audit.
