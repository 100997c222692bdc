# A repair rewrote facts whose calls were still waiting

- **Found by:** An outside check of the core, by a model.
- **How it showed:** 20 of 20 acknowledged facts of 999 waited for their handler's deployment, and were recorded as 10, with no question.
- **Cause:** A waiting call whose amendment is final runs in its corrected form, so that damage cannot circle for ever. That did not spare facts.
- **Fix:** A fact runs as it was sent, and the amendment then raises its question. It keeps its results, so the repair has nothing further to chase.
- **Two more ways,** from a second check: a call that had been given up for lack of its handler, and one that was withdrawn while it waited, ran later with whatever input they had by then. They now run unasked only with the input that was sent, which a withdrawn call records. Otherwise they stay unrecorded, and a person gives the input.
- **Test:** `ReinstatedFactTest`.
