# With `--require-name`, a pool's role could erase nothing

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** The adapter's role was the application's pool, and each erasure failed with SQLSTATE 42501.

**Cause.** The erasure's transaction named nobody.

**Fix.** It names the role itself, which is what it is recorded as without a pool.

**Test.** `AttachedErasureTest.theAdaptersRoleMayBeAPoolThatMustNameItsCallers`.
