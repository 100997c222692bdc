# Some effects never reached a receiver that answers in HTTP/1.0

**Found by** an outside check of the connectors, by a model.

**How it showed.** With no fault, 4 to 143 of 1,000 effects became `outcome-unknown`.

**Cause.** The JDK's client pools a connection unless the answer says `Connection: close`, and so posted into one that was closing.

**Fix.** The connector uses Apache HttpClient, which follows RFC 9112, checks a pooled connection before it is used, and keeps it idle for a second at most.

**Test.** `HttpConnectionsTest.aConnectionThatWasAnsweredInHttp10IsNotUsedAgain`.

**Cost.** Three more jars. The check of a pooled connection waits for a millisecond.
