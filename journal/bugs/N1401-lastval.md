# N1401

`lastval()` gave Unpick's number, so a line committed under another order.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The triggers called `nextval` in the application's session.
- **Fix.** Turns are places in the write-ahead log, and layouts' ids are times. Those places start anew where a dump is restored, so each entry also names its server's boot.
- **Test.** `ApplicationTest.lastvalIsTheApplicationsOwn`.
