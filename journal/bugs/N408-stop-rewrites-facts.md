# Stopping the first of two reinstatements rewrote facts

- **Found by:** An outside check of the core, by a model.
- **How it showed:** Facts of 130 became 30, a price that nobody had paid, and nothing was asked.
- **Cause and fix:** Those of [N527](N527-a-stop-rewrites-a-fact.md). The second reinstatement had only found the facts unchanged, and that run was reworked.
- **Test:** `TakenBackOrdersTest.aFactThatALaterRepairOnlyFoundUnchangedIsNotRunOnOtherValues`.
