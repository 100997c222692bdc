# N1407

Behind a pooler, other clients' foreign keys were off.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The adapter's settings stayed in a shared session.
- **Fix.** Being a replica lasts for one transaction, and every `attach` command refuses an address at which it finds sessions shared.
- **Test.** `SessionsAndLocksTest.anAddressWhoseSessionsAreSharedIsRefused`, in which a database stands in for the pooler.
