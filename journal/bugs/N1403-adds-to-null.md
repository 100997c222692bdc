# N1403

Adds were lost where a value was null.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The amount came from the images, and `COALESCE` was taken for a plain add.
- **Fix.** The journal keeps the statement's constants. If a parameter hides one that matters, a person is asked. Adds that 0.5.0 had packed have no constants, and stay plain. No fix is possible for those, since their statements were not kept.
- **Test.** `ValuesTest.anAddIsAppliedToTheRightValue`.
