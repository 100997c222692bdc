# A refusal for the sender's daily limit was taken as final

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** Every mail became a `refused` decision after `550 5.4.5 Daily user sending limit exceeded`.

**Cause.** The word "user" counted against the recipient, whatever the status code said.

**Fix.** Codes about the server, the network or the protocol are tried again, as are replies that speak of sending or of a daily limit.

**Test.** Two rows of `SmtpConnectorTest`. Their replies were written from memory.
