# News of an effect that has moved

A bounce, or a paused sender's report, names the effect that took a step. By then a repair may have moved what that step sent to another action, in another partition. Three bugs had this root:
[a bounce](bugs/N384-bounce-after-a-move.md), [a resent correction](bugs/N385-move-during-a-resent-correction.md) and [a late report](bugs/N387-late-report-after-a-move.md).

The receiver's key is the one name that never changes. So a giver notes, for each key, where it went and in which pass of netting (`Entry.moves`), and `LateNews` follows these notes over the outboxes' own link.

- News follows only notes of a later pass than its last. A message can move back, and a resume can lose a handover, so plain notes could form a ring.
- News waits while a round is under way, since its handover may not have been taken yet.
- A message takes the record of its corrections along, and moves only once all its entries have been merged into one. A correction in doubt that covers several messages cannot be split. Such a message stays, and is withdrawn and sent anew.
- If the taker has expired, or the move was made before 0.4.0, the giver asks, with what the message last said there as the right value.

**Considered.** Keeping the question at the giver needs no message, but the taker would go on believing a correction that never arrived, and a repair back to that value would send nothing.

**What else it showed.** `RandomBouncesTest` plays three actions that write to one recipient, with moves, bounces, refusals, doubts, `leave` and paused senders. In 18,000 stories it found these, all fixed with it:

- A member of a merged correction that had been left was never credited with it, so its bounce asked nothing.
- A message moved with a stale value, after a failed correction that needed no other.
- A correction that was called lost and arrived was not in the record of corrections. If another was in doubt meanwhile, either may have come last, and the question was dropped or `send` sent a second message.

**Cost.** About 100 bytes for each key that moves, and a new format of the entry. Not measured.

**Limit.** Only what a repair lists can be called `failed`. That leaves out the withdrawal of a live mail that went twice after `lost`.
