# After a save, reading one field again was ignored

**Found by** an outside check of the clients and connectors, by a model. The next save was acknowledged and not saved, or overwrote another's write.

**Cause.** A field that the session had saved was compared only with what that save left. The cluster could not tell that a read of the field was newer.

**Fix.** A save names such fields in `reread`. They follow the rule of [N221](N221-save-dropped-after-reread.md): the value last read is no change, an overtaken one is refused, and any other is written.
Both cases are now one function, `Edits.isMeant`. Refusing in the client was dropped: a repeat under a key must get its first answer.

**Tests.** `ClientTest.aFieldThatIsReadAgainAfterASaveIsComparedWithThatRead`, and its twin in Python.
