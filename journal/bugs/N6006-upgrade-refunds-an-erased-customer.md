# N6006: An upgrade sent an erased customer a refund

- **Found by** an outside check of the last fixes, by a model. [N5406's fix](N5406-refund-dropped-after-an-upgrade.md) had caused it.
- **How it showed.** 0.7.0 had passed Ann's charge to another action of her own key. She was erased, and after the upgrade the provider got her refund, with her name.
- **Cause.** Every such entry of 0.7.0 counted as holding another key's effect.
- **Fix.** If the giver is in the same partition, as one with the same key always is, its entry gives its key (`OutboxStore.nameLender`).
- **Test.** The finder's script only, since it takes both releases.
