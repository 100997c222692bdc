# Both sides log a handover

## The problem

A repair moves a booking from an action in one partition to an action in another, and sends nothing. One of the two is then resumed from before that. No receiver has heard of the move, so no true answer of a person's helps.

| Who lost it | What happened |
|---|---|
| The giver | Its redo found the booking needless, a person said that it stands, and it was voided. The taker still counted on it |
| The taker | Its redo found a booking missing, a person said that nothing had been sent for it, and a second one was made |
| The taker, with its action | The booking stood for good, and nobody had it on record |

Only the first was known (`LostMoveTest.aBookingWhoseGiverHasLostTheHandoverIsNotVoided`). The old test of all forty cuts stopped before anybody answered.

## The rule

Giver and taker each log the handover. When rounds are abandoned, a partition that had not finished them all reads its siblings' logs and its own, a page at a time. Until it has, its rounds stand still, and no repair's step leaves.

- **What was given** is noted by the receiver's key. The effect is asked about as before, and a key that has gone is then left out of the answer.
- **What was taken** is put on record, in its taker or beside it, and asked about.

## Options

| Option | Verdict |
|---|---|
| Ask all siblings before each take-back of an earlier effect | A message to each for each step, for a month. It does nothing for a taker that has lost |
| Takers speak up when they hear of a loss | The giver cannot tell a sibling with nothing to say from one that has yet to hear. So it has to ask anyway |
| Strip the giver at once, and ask nobody | A later lost repair may have had it send another, which would then stand unseen |
| Note what was given by the giver's id | A lost move within the partition may have come first, so that another effect has the key on record |
| The giver takes back what a taker has lost | A person may truly tell the taker that it holds that booking, and the giver would void it |
| Read the logs as soon as rounds are abandoned | The redo has not yet said what the taker wants, so each booking would be voided and made again. They are read when a round is due |

## Cost

One more put on each side of a move, in rounds that several partitions share. It expires with both actions. After a loss, a sibling that is down holds up the repair's steps of a partition that has yet to read its log. The redo waits for that sibling anyway.

## Moves that an earlier release made

Release 0.6.0 logged nothing, so a resume to before one of its moves had the first two problems: 20 of the 40 cuts of `LostMoveTest.alsoIfReleaseSixMadeTheMove_whichLoggedNone` failed.
Its entries show enough. A giver has a note of where each key went. A taker holds a key that names another effect, though not who gave it or when. So it claims the key as of the last pass that its partition had netted at the upgrade.
A stale replica's claim is then earlier than the true holder's, and any logged move is later than both.

The log is filled in from the entries when a recall first reaches back that far. Doing it at the upgrade would make each first leader read all its entries, for a case that almost never comes.
A partition that the earlier release itself had resumed recalls once after the upgrade, since its questions may still be open.
The receiver's answer is taken from the giver's undone result. If several repairs have changed that, the taker's result fails for lack of it, and a person is asked.

**The test first failed for another reason.** A leader notes where its predecessor ended, as the store's last batch. After an upgrade that was the conversion's, which has the new term, and so seemed to include all that the predecessor had ever done.
A replica from before the upgrade could then be resumed from, and no peer's stamp showed the loss. Links stayed unmended, and calls were not compared. The conversion now notes the batch before it.
