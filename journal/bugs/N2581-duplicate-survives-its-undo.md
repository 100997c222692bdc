# N2581: An agent's duplicate row outlived its undo

- **Found by** an outside check of attached databases, by a model. In a table with no key, one update marked a sound charge and the agent's copy of it. Both stayed, and nobody was asked.
- **Cause.** Only a transaction's first change of a row checked that a copy should be there. None did once deletes of copies from before the installation had made the count negative.
- **Fix.** Each delete checks that the right count is at least one, or at least what it found, if that was less. Stored actions say 1, and replay as they did.
- **Test.** The first two of `CopiesTest`, which failed before the fix.
- **Cost.** One more read for each such delete.
