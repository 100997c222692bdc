# N5208: `backlogs` showed an erased address in a receiver's error

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** A mail server had named her address as it put a mail off.
- **Cause.** The queues' sample passed by the hiding.
- **Fix.** The outbox blanks it.
- **Test.** `ErasedIsHiddenTest.anOpenEffectOfHersIsHiddenInTheBacklog_andAfterARestore`.
