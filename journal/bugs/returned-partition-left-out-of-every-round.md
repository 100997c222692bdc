# A partition that had returned published nothing while another was down

**Fixed.** Found by fresh seeds of `lab simulate --outages`, run by models, which failed `OutagesHoldUpLittle`. Traced on seed 9100452 at 8faa303a8.

**How it showed.** One service came back from an outage as another went down. Its partitions were up and had drafted all that they could, yet every second they were counted as absent again, and published nothing until the other service was back.

**Cause.** A round that is held [for a guard's sake](../guards-after-an-outage.md) leaves out the partitions that have returned and are still behind. `GuardWidening` went by their whole low mark, which stays put while any work there waits for an absent partition.
Each such round used up that second's seal, and stored them as absent, so the next one looked at them again.

**A wrong guess.** The suspect was that an unchanged report waits for its node's beat, so that a partition seems silent. None was silent. The trace misled: it showed each directive, and those to absent partitions have no round. It now shows rounds, with who is left out.

**Fix.** In a round, a partition is behind only by the low mark of its survey, which leaves out what waits for the absent.

**Test.** `GuardWideningTest.oneThatOnlyWaitsForTheAbsentTakesPart` failed without the fix, as did the seed.
