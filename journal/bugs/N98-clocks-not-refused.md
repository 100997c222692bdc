# Four ways to the clock were not refused

- **Found by.** An outside check of the suspected bugs, by a model.
- **How it showed.** A replay took the repair's time, and nobody was asked.
- **Cause.** Method references, calendars and clocks that were made beforehand were not looked at.
- **Fix.** References are rewritten like calls. Reading a system clock fails the handler. A new calendar is set to the action's time.
- **Test.** `JarHandlerTest.theClockAndRandomSourcesAreRefusedAndThatCannotBeCaught`.
- **Costs and what failed.** Refusing calendars would break handlers that make one only to set it.
