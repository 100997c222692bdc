# The node's time zone and Set::copyOf changed a replay

- **Found by.** An outside check of the suspected bugs, by a model.
- **How it showed.** A repair rewrote a time and the order of some items, unasked.
- **Cause.** Only direct calls got a fixed order. A repair compared a handler with its record only if the jar could keep state.
- **Fix.** References get the fixed order too. A repair also compares if the jar uses the older date classes, and asks if they differ.
- **Test.** `JarHandlerTest.aRepairAsksAboutAHandlerThatDependsOnTheTimeZone`.
- **Costs and what failed.** Pinning the zone to UTC would change what handlers write today on machines with another.
