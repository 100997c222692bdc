# SMTP and Jakarta Mail, against their sources

[Earlier reviews](outside-assumptions.md) judged SMTP from memory. This one read the connector against:

- the sources jars of Angus Mail 2.0.5 (`SMTPTransport`, `SMTPOutputStream`, `CRLFOutputStream`, `SocketFetcher`,
  `WriteTimeoutSocket`) and Jakarta Mail 2.1.5 (`Service`, `InternetAddress`, `MimeMessage`, `MimeUtility`);
- RFC 5321 (2.3.8, 3.8, parts of 4.1 to 4.3, 4.5.3), RFC 5322 (2.1.1, 3.6.1, 3.6.4), RFC 2047 (2 to 6) and RFC 6531 (3.2 to 3.7).

It was then run, before and after the fixes, against `smtp-sink` of Postfix 3.7.11 and aiosmtpd 1.4.3, on loopback.
Python's `email` package parsed what arrived. Each fix has a test that was seen to fail without it.

## Faults found

| Assumed | In fact | Now |
|---|---|---|
| An attempt ends within a minute of its deadline | Timeouts are per command. A server that took 28 s for each of three got the dot after 84 s. The outbox asks a person at 70 s, who may send it again or drop it. | No dot after that time. It is "not sent". |
| A connection that came too late is useless | Servers may delay their greeting. At 12 s, every attempt passed its deadline and hung up, so no mail ever left. | The next attempt gets the connection. |
| 20 s is enough after the dot | RFC 5321 asks for ten minutes. A reply after 25 s cost a decision. | 60 s by default, the most that an attempt has. |
| A refused dot is known | The library sends `RSET` before it throws. If that failed, a plain 421 became unknown. | No `RSET`: we hang up anyway. |
| Success is 250 | A client must go by the first digit. 251 after the dot was unknown. | Any 2xx. |
| Only the recipient and the dot are refused for good | `DATA` may get 550 or 554, which we retried for an hour. And 530, "log in first", at `RCPT` refused each mail for good. | Both are turned round. |
| An idle connection fails at once | Not if a firewall has forgotten it. Each of 16 would cost a timeout. Found by reading. | None is reused after 30 s. |
| Addresses are ASCII | `Jörg <j@example.com>` and `jörg@example.com` were refused. Such a name in `from` stopped the node from starting. | Names are encoded, and mailboxes use SMTPUTF8. |
| Strict parsing gives one plain mailbox | It takes source routes and bare backslashes, so a `>` reached `RCPT TO`. It drops a second address after the bracket. | Refused. |
| Our subjects fit | 800 blanks and then 800 letters made one line, which aiosmtpd refused. An encoded line had 81 characters, where RFC 2047 allows 76. | Words of 39 bytes. |
| Line ends are mended on the wire | Not inside base64, which the library picks for a body in Russian. | Mended first. |
| STARTTLS suits any remote port | On 465 each side would wait for the other. Found by reading. | TLS there. |
| A login that is set is used | If the server offers no `AUTH`, the library skips it silently. A refusal to relay then refused each mail for good. | Not sent, and tried again. |
| The library's message names the cause | A timeout was "Could not connect". | The cause is added. |

`java.net.IDN` was the other way to send to `faß.example`. It maps ß to ss, which is somebody else's domain. The library
asks for SMTPUTF8 on all of a session's mail, so such a mailbox gets a session and a connection of its own.

## What held

- Nothing before the dot was taken for unknown, and silence after it was never taken for "not sent".
- 421, 450 and 452 are retried. 552 at `RCPT` is final: the RFC's exception is for too many recipients, and we have one.
  For the same reason there are no partial sends.
- Dots are stuffed, also after a bare CR or LF. A line of 5,000 characters and a NUL are encoded.
- A connection that the server had closed was replaced within the attempt. A server that stopped reading ran into the
  write timeout. Failed TLS handshakes left no threads.
- The key is a valid `msg-id`, and the library adds `Date`.

Wrong guesses: that a null subject would be an unknown outcome (it is refused), and that a 421 with a plain close would
hide the code (`smtp-sink -Q .` did not; it takes a reset or silence).

## What stays

- `EHLO` names the domain of `from`, where the RFC wants the machine's name or address.
- The library reads a reply of any length, so a mail server could exhaust a node's memory.
- `References` of a correction for 1,000 mails is about 50 KB by estimate. A server that refuses it makes a decision.
