# After the coordinator is resumed, a listed question can never be answered

**Found by** an outside check of the core, by a model.

**How it showed.** A decision was reopened, and the coordinator was resumed from before that. The question was listed again, and every answer was refused: "Repair 2 has already ruled on it".

**Cause.** The coordinator refuses an answer if another was published after the question. A lost repair's record has no place in the order of publishing, so every ruling counted as later.

**Fix.** A repair that has asked, and has no place, counts as the latest (`Answers.isDoneAfter`).

**Test.** `ReopenTest.itsQuestionsCanBeAnsweredThoughTheCoordinatorHasLostIt`.
