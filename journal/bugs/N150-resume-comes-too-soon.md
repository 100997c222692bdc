# A resume right after the loss did nothing

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** It said that no group needed it.
- **Cause.** A leader takes three seconds to notice that it has lost its majority.
- **Fix.** The command waits for a leader to step down if most of its members do not answer.
- **Test.** `ReplicasTest`.
