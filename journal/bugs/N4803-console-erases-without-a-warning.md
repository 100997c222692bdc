# N4803: The console erased a customer whom a plan owed money, with no warning

- **Found by** an outside check of the console, by a model, on 0.7.0.
- **How it showed.** A plan owed her GBP 30. The dialog said nothing. Applying the plan raised a decision that read only `(erased)`, and came back after *Send it*.
- **Cause.** The console had no check. The decision was probably about a posting that her missing account refused.
- **Fix.** The dialog asks what would be dropped, shows it, and erases only at a second press. See [N4308](N4308-erase-is-silent-about-queued-refunds.md). The decision stays, and `leave` ends it: see [N5404](N5404-reversal-is-swallowed.md).
- **Left.** A plan still counts a posting to an erased key, since its sender cannot know.
- **Test.** `ConsoleOrdersTest.keysWithACommaBetweenThemAreNotErasedAsOneUnseen` for the second press.
