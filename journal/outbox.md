# The outbox

## The problem

An outside effect can be in many states when a repair reaches it: queued, held, in flight, in doubt, sent, half
compensated by an earlier repair, or with a person. A transition for each pair of state and event would have been
dozens of cases. The outbox is also on the live path, and a bad night publishes about 100,000 compensations.

## One entry, one reconciling function

Each effect has one entry: what is wanted, what the receiver holds, and the one open operation. Actions and repairs only
change what is wanted. `Reconciler` derives the next step. "A later repair starts from what the receiver holds",
"resolve before voiding" and "drop what was not sent" need no code of their own.

An operation has a frozen key and payload, and may be abandoned only while it certainly had no effect. Doubt is sticky:
a later certain failure says nothing about an earlier unknown one.

## Choices

Only the chosen side of these was built. The reasons are arithmetic or safety, not measurements.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What stays stored for a delivered effect | Nothing, if it went out under its first key and has no result. No entry means "the receiver holds what history says". | An entry for each. With its payload it is larger than the whole budget of 150 bytes an action. |
| Where the queues are | Paged lists in the store, one for each stage. A new leader reads only what is in flight. | In memory, rebuilt by a scan. Memory and failover time would grow with a receiver's outage. |
| Where a status is | In the entry, so a step is one write. A repair's list holds only ids. | In the repair's list, which would rewrite a page of payloads for each step. |
| When holds are checked | Just before the first attempt. | When the effect is queued, which misses everything that a plan finds while it waits. |
| A look-up finds nothing | Look again, or repeat only if the receiver deduplicates. | Resend. A paused leader may still send, and searches lag. |
| HTTP 503 | Unknown. | Not sent. A proxy answers 503 also after it has passed the request on. |
| Mails in flight | 32 for each kind and partition. | More drains faster, but a crash makes each one a decision. 32 is a guess that no run has tuned. |
| One window for each kind | One for each kind and receiving partition. | A dead ledger partition would fill the shared window and stop postings to the others. |
| Back-off | An eighth of the time spent failing. | Doubling, which can sleep as long again as the outage lasted. |
| Rebooking while a void is pending | Wait. A person can end the wait. | Rebook at once, which leaves two labels if the void is then refused. |

## Cost

`OutboxBenchmark` counts what the outbox adds to the log. With 100,000 postings of about 70 characters, a live one costs
2.1 puts and 197 bytes, and publishing a changed one costs 1.08 puts and 279 bytes. The only timings so far are two
cold first rounds on a heavily overloaded machine: 9.8 and 10.6 µs of CPU for a live effect, and 7.9 and 9.6 µs to
publish one.

## Bugs found

**A mail was sent twice, under load.** The receivers' logs of two demo and night runs showed one key twice, 13 to 49 ms
apart. The outbox had dispatched it once. The SMTP connector replaces a pooled connection that the server has closed,
and knew that case by a flag on the connection. It read the flag after it had handed the connection back. A thread that
took it in between reset the flag, so a delivered mail looked like a stale connection. All of the connector's tests had
used one thread. Now only a certain failure is ever repeated, and the connection is handed back last. A test plays the
other thread at that exact point, and fails on the old order.

The search for the same kind, a guess taken for certainty, found one more. A refusal from a handler's partition was
taken as final even if it was not recorded, although the host may have tried another leader first. It is now unknown.

**Caught in design:** attempts were first to be numbered within their entry. An entry is deleted on delivery, so a
repeated report of the send would have confirmed a later reversal with the same number. An attempt's number now
includes its operation's.

**A test that was right.** `RandomOutboxTest` first failed at seed 9. Its simulated person read the list of decisions once, and
then answered each. The first answer settled a whole merged correction, so the second landed on a new question about
the same effect. The test was first changed to read the list again, which hid a hazard that is real for people too. A resolution
now carries a hash of the question that was shown, and the outbox refuses it if that has changed. The test's person is
careless again, and without that check seed 9 fails as before.
