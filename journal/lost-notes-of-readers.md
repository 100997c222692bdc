# A partition loses its note of a reader

**Problem.** A source notes who has cited one of its values when it checks the receipt. That can be long after the read. A resume could keep the value and lose the note.
The source notes any peer again that shows it a lost stamp, but nothing made a repair wait for that. So a repair could end without telling the reader, whose action then stood on an undone value.

**How we knew.** In seed 289447121855 partition 6 showed its stamp 0.5 s after the redo had begun, when the notices had gone. `LostReadersTest` shows it with the link between the two cut.

| Option | |
|---|---|
| After a loss, tell every partition of every change | Argued. It would last for good, and cost most with many partitions |
| A redo waits until every peer has compared stamps | Argued. Two partitions that are never up together would hold it |
| **The redo's scan asks again for each read of an action in the lost time** | Chosen. It used to go by the time of the *read*. An action is later than the check of its receipt, and asking renews the note |

It costs one more question for each old receipt that was cited since the loss began.
