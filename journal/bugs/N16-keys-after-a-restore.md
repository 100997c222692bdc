# After a restore, another payment went under a key that the forgotten history had used

**Found by** an outside check of leads, by a model.

**How it showed.** The provider took a payment of 11 for a repeat of one of 81, and the effect was listed as `compensated`.

**Cause.** A key was the effect's id and the number of its operation, which a restore winds back.

**Fix.** Every key but that of a live effect's first send begins with a digest of its step, recipient, payload and the keys that it amends. The same request after a restore has the same key. Keys already issued stay.

**Test.** `CompensationTest.afterARestoreTheSameRequestHasTheSameKey_andAnotherHasAnother`.

**Cost.** Those keys are stored.

**What failed.** A digest at the end of the key broke the stand-ins that read its number, so the form was kept.
