# N2139: The mirror left its triggers off

- **Found by** an outside check of the mirror, by a model. After `DISABLE TRIGGER ALL` it copied again, and then missed others' changes.
- **Cause.** It looked only whether the triggers existed.
- **Fix.** It also turns them on.
- **Test.** `MirrorRestoreTest.triggersThatAreLeftOffAreTurnedOnAgain`, which failed before the fix.
- **Cost.** None.
