# N1410

A revoked role wrote to excluded tables.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Only the recording trigger refused it.
- **Fix.** Tables that are not recorded get a trigger that only refuses.
- **Test.** `ApplicationTest.aRevokedNameWritesToNoTable`.
