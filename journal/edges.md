# Faults at the edges

Test programs found wrong answers and leaks outside the engine, in clients, files, mail and the machine's settings.
The oracle and the simulator start at a well-formed command and end at the store, so they see none of this. And every test
ran as one process, with an unscoped token, in one locale, on a file that we had written.

| Fault | Why it was missed | What now catches it |
|---|---|---|
| A forked Python client read other keys' rows | Its tests used threads only | `test_connection.py` forks, over HTTP and TLS, and compares ports |
| An idle close or a failed handshake was an unknown outcome | We tested that doubt is never lost, not that it is never invented | Both clients must return a plain refusal after each |
| Decisions and exceptions showed other services' values | Scopes were tested by what is refused, never by what an allowed answer holds | `ScopeAndTextTest` plants a value, and searches each endpoint's whole answer |
| Postfix's refusal of the sender lost mail | The [mail review](outside-mail.md) ran `smtp-sink`, which has no restrictions to delay | Such replies are in `SmtpConnectorTest`'s table |
| A node could not restart under `fa_IR` | `%d` gives ASCII in nearly every locale | `LocaleLintTest`, `StoreFolderTest` |
| zstd failed in a `noexec` folder | It loads when the first segment is sealed, long after any start-up test ends | `RocksLibraryTest`, and the node loads it before it serves |
| Import refused exports; odd text was lost | The round trip had two ordinary rows | `RowFileTest` exports and imports odd keys; `ScopeAndTextTest` pages and scans them |

## What a scope hides

A handler may look up any service, so hiding by a value's table is not enough. Writing the test showed the same value in the
exception's text, in a call's payload and key, and in Unpick's own "has no row KEY", where the key came from an earlier look-up.
Nothing tracks values through a handler. So the line is drawn by audience: answers, rejections and writes to the handler's
own service are meant for the caller, and everything else is hidden from a token that cannot read every service.

Hiding an exception only when the run had read outside the scope would tell agents more. It needs each refusal to carry its
run's reads to the node, and an operator can already read the message, so we did not build it.

`seen` is still an unkeyed hash of a run with its read points. Somebody who rebuilds those bytes can test guesses offline.

## Citing from the command line

A client's session has a beginning. Commands have none, so one of these has to stand in:

| Option | Against it |
|---|---|
| `--cite`, as before | Nobody who fixes a value by hand passes it. |
| Only reads of the row that is written | People read a price and edit an order. |
| The next write uses the reads up | `get`, then two edits: the second is uncited. |
| One session for each shell | People read in one window and write in another, and each `ssh host unpick` is a new shell. |
| **All of a principal's reads, while their receipts last** | A write cites more than it needs. |

Citing too much costs a question or one refusal. Citing too little costs a wrong value. The log is named by the signing key too,
so a demo that is started afresh is not refused for its predecessor's receipts. Rotating the key therefore forgets the reads.

## The locale

About 45 files formatted a number in the default locale, nearly all in messages. Passing a locale in each would have left
libraries and services' handlers, where it matters more: replicas on differently set machines would replay
`String.format("%.2f")` differently. So each process pins its locale, and the lint covers what may run in somebody else's process.
Data that 0.3.0 wrote in Persian digits opens: three nodes were started on it twice, under `fa_IR`.

## A prefix scan's end

`prefix + U+FFFF` missed keys that go on with U+FFFF. Refusing that character would have left stored keys unfindable, and
padding the bound to the longest key adds about 500 bytes to each scan's record. The bound is now the prefix's successor, so
`17/` ends at `170`. A scan that 0.3.0 recorded covers a little less, so its record alone cannot answer the new one.

Half of a surrogate pair is escaped where JSON becomes bytes, and not in `Json.write`: recorded inputs and idempotency
fingerprints are made by that, and must not change.

## Files

- `010` and `~/x` are refused, not read as ten and the home folder. A cluster that already has eight partitions, or its data in a
  folder named `~`, would otherwise start on something else.
- A row of totals has only numbers beside its label, and a spreadsheet rounds only from twelve digits, so both checks are
  narrower. That still refuses a real `Total` in a table of numbers, so an export marks such keys with an apostrophe. Quoting them
  would have changed nothing for other readers, but the CSV library does not say which cells were quoted.
- PostgreSQL does not quote a value's outer spaces, and we trimmed them. They are now kept unless the header is padded too. The
  price is that a stray space in a hand-typed cell is kept, as RFC 4180 says.

We ran 212 rewritten forms of an orders file, a CSV, a JSON Lines file and a cluster file through the readers. None was
misread or crashed. One rejection showed that an empty YAML value arrives as empty text, so `data:` meant the cluster
file's own folder. That is refused now.

## Mail

At `RCPT`, a reply with a status code is final only if the code blames the recipient's address or mailbox. Wrongly retrying costs an
hour and then asks a person, while wrongly giving up hits every mail. The replies in the test follow RFC 3463 and Postfix's
wording from memory. They were not run against a real `smtpd`.
