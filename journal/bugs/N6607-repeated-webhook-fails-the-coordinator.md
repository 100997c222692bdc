# N6607: A repeated `webhook add` failed a resumed coordinator's machine

**Fixed.** Found in an outside check of resumes, by a model, on real nodes.

**How it showed.** A webhook was added in the lost time, and its client repeated the order during the roll call. The answer was an internal error, and the leader was replaced.

**Cause.** Pages bring back the order's first answer, but not the webhook, which has a secret.

**Fix.** The repeat is refused, and says that the webhook may have been lost in a resume.

**Test.** `PagesTest.aWebhookThatWasRemovedStaysSo_andOneThatWasAddedIsAskedFor` failed before.
