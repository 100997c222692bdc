# A mail server's endless reply filled the heap

- **Found by.** A reading of the code, then reproduced by an outside check, both by models.
- **How it showed.** A greeting that never ended made a node exit with 70 after about 254 MB, once for each mail.
- **Cause.** The mail library keeps a reply of any length, and its timeout is for each read, so a reply that trickles never ends either.
- **Fix.** `ReplyLimit` supplies the library's sockets, below TLS. It allows 256 KiB for one mail, and the connector's timeout for each
  whole reply.
- **Test.** `ReceiversWordsTest.aReplyThatGoesOnAndOnEndsTheAttempt` and `aReplyThatTricklesEndsTheAttempt`.
- **Costs and what failed.** Each connection now has a mail session of its own.
