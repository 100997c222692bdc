# N5204: `restore status` showed an erased customer's payloads

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** A mail that was open at the restored time was listed with her address.
- **Cause.** That listing is no query, and passed by the hiding.
- **Fix.** The outbox blanks it.
- **Test.** `ErasedIsHiddenTest.anOpenEffectOfHersIsHiddenInTheBacklog_andAfterARestore`.
