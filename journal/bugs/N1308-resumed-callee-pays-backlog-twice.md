# N1308: a resumed callee paid a backlog twice

- **Found by** a review of the code, by a model.
- **How it showed:** Eight of ten cards were charged again, after the caller had changed its leader.
- **Cause:** Only a caller's first two seconds of calls were doubted, since it would have saved later acknowledgements. An idle caller saves none.
- **Fix:** Every call that was made before the loss was found is doubted. The window and `Frame.Resumed` are gone.
- **Test:** `DoubtPassesOnTest.norDoesABacklogWhoseAcknowledgementsTheCallerNeverSaved`.
- **Cost and limits:** The outside effects of all calls that piled up during the outage await decisions. `LostWorkTest.callsThatPiledUpMeanwhileAreAllAskedAbout` replaces a test that demanded the window. The link protocol's version rises.
