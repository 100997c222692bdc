# A stopped revocation stays in what a later repair made of an action that it never touched

- **Found by:** An outside check of the fixes, by a model.
- **How it shows:** A revocation is withheld, and changes nothing that an order read, since a bot's price hides it. The bot is revoked, and the first is stopped. An action in doubt keeps the run, or the withdrawal, that the later repair made with both agents away. It is asked about.
- **Cause:** That of [N487](N487-hidden-amendment-stays-in-a-kept-run.md): a stopped repair's values are recognised only in its own revisions of the action, or if they are unchanged since.
- **Still open,** for the same reason, and under the same test.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
