# N2612: After `replica choose`, the loser's serial numbers were issued again

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** A node that was 55 seconds behind was resumed, and issued 7,804,797. The others were chosen, went on from 3,458,648, and later issued it again.
- **Cause:** Each side skipped for its own lost time. The loser's had been longer.
- **Fix:** Every loss goes past all that any history of that age can have issued, as only a restore did. The age counts from the group's first commit. That also covers two resumes whose sides never meet.
- **Test:** `ChosenHistoryTest.serialNumbersGoOnAboveTheLosers`, seen to fail.
- **Considered:** To tell the winner where the histories parted. That would change a stored format.
- **Cost:** A resume leaves as wide a gap as a restore: 3.2 trillion for each year of age, times the service's partitions.
