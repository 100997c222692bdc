# Peak season at its whole size

## The question

At 2,000 partitions, [the only run that lost a zone](peak-season.md) left 66,929 writes unserved, and was not checked to the end. Its one sender was saturated.
The likely cause has been mended since, and [a quarter of the size](peak-season-by-node.md) now loses a zone and serves every write.

**Does that hold for ten million actions in 2,000 partitions, under 100,000 writes a second from four senders? And with no fault, what rate do four times the machines give?**

The quarter cannot say, since what broke grows with the partitions: each tariff row has 1,600 readers, and one coordinator hears from all. One machine cannot run it, since live traffic alone takes 64 cores.

The smallest cluster is 24 machines of 8 cores in three zones, as before, and four that send. The two that load and check the histories start first and stay last. The others are held only for the two runs.

The first run with the fault failed, as told below, and neither run could be checked. **So the same fault is run once more, on the build that mends what it found.** No smaller cluster showed that failure.
