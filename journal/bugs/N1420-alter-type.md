# N1420

After `ALTER TYPE`, every write was `wrong-row`.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Layouts did not cover composite types.
- **Fix.** They do, and a change counts as a conversion, which no undo crosses.
- **Test.** `ValuesTest.aTypesNewAttributeMakesNoRowWrong`.
