# N2681: A save drops its clear after a narrower read

**Fixed in 0.7.0.** Such a save is refused: see [the decision](../refusing-what-can-mean-two-things.md). The rest of this file tells of 0.6.0.

- **Found by** an outside check of the clients, by a model. A session read a row, then one field, removed the other field from its whole copy, and saved that. The field stayed.
- **Cause.** `Edits.narrow` compares a save with the latest read that covers it, and skips the fields outside that.
- **Open.** No fix was tried. The request equals a save of the narrow copy, which must clear nothing. Refusing both would break programs that read some fields and save them. A save would have to name its copy, in every client. With the reads in the other order it is refused; that refusal advised saving the whole row, which the user had done, and was reworded.
- **Test.** `SaveTest.aSaveOfTheWholeRowDropsNoClearAfterANarrowerRead`, which is expected to fail.
