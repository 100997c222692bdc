# N4801: Money that waited for decisions leaves after a stop

**Found** once, by an outside check of the console, by a model, on the demo's nodes. It repeats in the test kit.

**How it showed.** Sixteen postings waited for open decisions. A reinstatement of the agent was applied, and stopped 0.15 s later. The postings left, and their decisions were open again.

**Cause.** A stopped repair publishes to its end, and is then taken back. The reinstatement settled those decisions, without changing the postings. So they were not among its own effects, which are withheld, and the review after it found no open decision and freed them.
It needs no race: a reinstatement or an answer that stays at `needs-approval` did the same, though it can still be stopped.

**Fix.** A review is told which repairs can still be taken back, and counts the decisions that those have settled as open. When one is approved, another review follows.

**What is left.** An overtaker that has ended but for an absent partition can be stopped too. Its effects leave at once by design, and so do those that it has freed.

**Tests.** `AnswersThatMayNotLastTest`. All three cases fail on 0.7.0.
