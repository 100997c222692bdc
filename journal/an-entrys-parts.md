# An outbox entry's parts

`Entry` had 46 mutable fields. `question` was assigned in nine files and `unheard` in seven, so a reader could not tell which changes were possible.

Twenty-four of them now lie in four parts. Each part's fields are private, and change only by its named steps.

| Part | Has |
|---|---|
| `Queues.Place` | Where it is filed and counted. Only `Queues`, which came out of `OutboxStore`, writes it |
| `Words` | The question, the decisions, and what is left. Two flags became one enum of three states |
| `Transfers` | Its side of handovers. A taker and what was given to it are one value |
| `LossDoubts` | What losses have put in doubt |

The stored form is unchanged. `OutboxParts` has the wiring, in place of constructors with up to 17 parameters.

| Option | Verdict |
|---|---|
| Immutable parts, which an entry's users replace | Argued. Each field of the entry would have as many writers as before |
| A sealed type for each stage | Argued. Only the lane and the timer belong to a stage. A question, a doubt or a handover outlasts any number of stages |
| Setters for the rest | Not done. What is wanted and held, and the operation, are changed together by the rules of handovers, failures and losses. `held` still has ten writers, and a setter would only hide that |

**It did not make the module smaller.** It grew by 320 lines, which are the named steps.
