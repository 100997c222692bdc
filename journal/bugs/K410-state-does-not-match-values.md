# K410, K411, K412, K427: What a resumed coordinator got wrong about its lost orders

**Fixed for a resume, and open after a gap in its pages.** Found by reading the journal and the code, by a model.

| | How it showed |
|---|---|
| K410 | A repair's state did not match its values. Decisions were published in part, or a stopped repair was shown as done |
| K411 | A discarding could be taken for that of another repair with the same number |
| K412 | A lost repair's payments were judged by the limits of a new one with its number |
| K427 | An erasure was lost, and its rows were back, if its partition was resumed too |

**Cause.** The coordinator had only the partitions' counters to go by.

**Fix.** It [gets its books back](../pages.md) from copies that partitions keep. No number is then used again, and nothing is guessed.

**Test.** `ResumeIsAFailoverTest`, in which 46 of 60 seeds differ without the copies, and `ErasureTest.butPagesBringItBack_andItsRowsGoAgain`.

**Left.** If every copy of a page is lost, [the fallback](../pages.md#the-fallback) applies, and its question says so.
