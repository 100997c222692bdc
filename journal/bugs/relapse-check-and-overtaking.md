# The check of relapses took an overtaken repair for a later one

- **Found by:** Seed 761319725752, in `RelapsesAreCounted`. **The check was wrong.**
- **How it showed:** Repair 2 had repair 1 on record as withheld, though repair 1 seemed to have been let go before repair 2's turn.
- **Cause:** The check compared numbers in the order of publishing. Repair 2 already had its turn when repair 1 was let go. Two small repairs then overtook it, and each took its number, so it ended as the fourth.
- **Fix:** The check also notes the epochs that had their turn at that moment. An attempt keeps its epoch when it is overtaken, and gets another when it is drafted again, so a draft that should have been dropped still fails.
