# N2682: A Java write that shares a bundle with a query is refused twice

**Fixed in 0.7.0.** A bundle's refusal now gives its marks to every write that waits for bundles. The rest of this file tells of 0.6.0.

- **Found by** an outside check of the clients, by a model. Past 256 reads, a write beside a query was refused as stale, and again after everything was read again. It is a regression: before, it was refused once.
- **Cause.** `Session.bundle` gives the marks of stale reads to the request that began the bundle. A query is never told, so they are lost.
- **Open.** No fix was tried, for lack of time. The marks should travel with the bundle's failure.
- **Test.** `SessionTest.oneRefusalOfABundleIsEnough_alsoIfAQuerySharesIt`, which is expected to fail. Its case with no query passes.
