# N2526: A `read-lost` decision named no field

- **Found by** reading the trace of a seed of [N2525](N2525-needless-read-lost.md).
- **How it showed.** "It had looked up , and that write is no longer before it", in a group of its own.
- **Cause.** A repair had ended the question, and another brought it back. The field was taken from the last revision, which had no question.
- **Fix.** It is taken from the last `read-lost`.
- **Test.** `LostWorkTest.itsQuestionNamesTheFieldEachTimeThatItComesBack`, which failed before.
