# N4804: The console took `ann, ben` as one key

- **Found by** an outside check of the console, by a model, on 0.7.0.
- **How it showed.** It said `erased`, and had deleted nothing.
- **Cause.** *Where* takes commas, and *Keys* takes lines.
- **Fix.** A key may have a comma, so the dialog says that it is taken as one, and erases nothing until a second press.
- **Test.** `ConsoleOrdersTest.keysWithACommaBetweenThemAreNotErasedAsOneUnseen`.
