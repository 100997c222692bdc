# A large body hid its status

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** A 200 or a 429 with over 128 KiB became `outcome-unknown`.

**Cause.** The limit failed the whole exchange before the status was judged.

**Fix.** The status is judged whatever the body. One that is too long or breaks off counts as empty, and a result that needed it goes to a person.

**Test.** `HttpConnectorTest.theStatusCountsThoughItsBodyIsHugeOrNeverEnds`. It replaces a test that demanded the wrong outcome.
