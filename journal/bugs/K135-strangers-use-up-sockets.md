# K135 and K229: A stranger could use up a node's sockets

**Found** by an outside check of size and load, by a model. New connections got no answer, and old ones 503.

**Cause.** Connections had no bound.

**Fix.** Those that have shown no token may have a quarter of the open files, and the oldest is closed. They are counted as they are accepted, so that unfinished TLS handshakes count too.

**Test.** `StrangersTest`.
