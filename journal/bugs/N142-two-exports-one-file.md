# Two exports of one name spoilt each other

Found by an outside check of the operator's tools, by a model. The first exited 0, with half of its rows replaced by zero bytes.

**Cause.** Both opened and truncated `FILE.partial`.

**Fix.** Each export creates a partial file with a name of its own, syncs it before the rename, and deletes it when interrupted. Without `--overwrite` it does not replace a file that has appeared meanwhile.

**Test.** `ExportFileTest`.

**Costs, and what was dropped.** An export that is killed with SIGKILL leaves its partial file, and the next no longer reuses it.
