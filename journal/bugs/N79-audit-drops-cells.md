# The audit report dropped an action's cells after the 200th

- **Found by.** An outside check of orders, by a model.
- **How it showed.** One action wrote 300 rows. `export audit` had 200 cells and no mark, and `repair effects` miscounted the rest.
- **Cause.** `Comparison` had one limit for all its uses.
- **Fix.** A listing of effects, which the report is made from, has none. Examples, decisions and `why` keep it, and their diff then has
  `cut`.
- **Test.** `WideActionTest`.
- **Costs and what failed.** A page with a very wide action is as large as that action.
