# A TLS handshake that failed turned effects into decisions

**Found by** an outside check of the connectors, by a model.

**How it showed.** Five seconds of hang-ups made 100 of 100 effects `outcome-unknown`, though none had left.

**Cause.** The connector guessed from the exception whether a request had left, and knew only refused certificates.

**Fix.** With [Apache HttpClient](N108-http10-receivers.md), a step after connecting marks the exchange. Whatever fails before it was not sent.

**Test.** `HttpConnectionsTest.aHandshakeThatBreaksOffMeansThatNoRequestLeft`.
