# N2611: After `replica choose`, a repeated request paid twice

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** The losing side wired 500 after the other was resumed. The request was repeated under its dated key after the choice, and wired 500 again, unasked.
- **Cause:** A winner that served was left alone. Its last loss was the resume, so it took every key with a later date for new.
- **Fix:** The choice resumes that winner too, if a loser has entries of its own.
- **Test:** `ChosenHistoryTest.aRequestThatTheLosersRanAfterTheResumePaysNoSecondTime`, seen to fail. `HistoryChoiceTest.aWinnerThatServesIsLeftAlone` demanded the mistake, and is replaced.
- **Cost:** Such a choice now costs what a resume does: an election, a redo, a `history-lost` question, unknown outcomes for unfinished effects, and a new base in the backup.
