# Some refusals of a login or of relaying were taken as final

**Found by** an outside check of the connectors, by a model.

**How it showed.** Six such replies each became a `refused` decision. They were written from memory, and came from a mock.

**Cause.** A 5xx was final unless it had one of a few words about the sender.

**Fix.** No such list can be whole, so the default is turned round. A reply is final only if its status code or its words blame the recipient or the message.

**Test.** `SmtpConnectorTest.onlySilenceAfterTheDotIsUnknown`.

**Cost.** A true refusal in unusual words is tried for an hour before a person is asked.
