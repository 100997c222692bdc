# N6606: An empty coordinator applied pages across a restore, and could not lead

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** A cluster was restored, and a second key erased. The coordinator then lost its folder, and was started empty. Its machine failed without end, so nobody could be revoked.

**Cause.** A restore changes the books, and makes no page. The chain ran on across it, so later pages were applied to books that lacked those changes.

**Fix.** A sheet names its coordinator's last restore, and fits no store that has not had that.

**Test.** `PagesTest.anEmptyCoordinatorAppliesNoPageFromAfterARestore` failed before.
