# A loss is a question

After a resume or a restore, six known cases ended wrong with nobody asked. A seventh paid twice: back up, pay 500, restore, and repeat the request under its idempotency key.
The provider got a second key. Each came from working out what a lost history had done, by a second redo, a probe plan, or a key computed again.

## The rule

One redo runs. The loss becomes a repair question, and while that is open, what could repeat a lost send goes to a person.

| Case | Now |
|---|---|
| A lost repair and a lost write of one row | Only a changed look-up into the lost interval is `read-lost`, so the second redo is not needed |
| A lost order that is given again | Each change to an earlier action's effects is `maybe-sent`. That was [rejected once](bugs/N453-lost-order-given-again-refunds-twice.md), because it lasted a month. Now a person ends it |
| An effect that was changed and changed back | The question lists both repairs. This is **less precise** than the probe, which named the effect, but that missed amendments and new calls |
| The key of a lost send | It is marked as presumed, and a void asks for it. Asking at `happened` would ask for many keys that are never needed |
| A repair of a call that had run again | A question of that repair. Its kept readers come before it, so no replay reaches them |
| Postings from before 0.4.0 | The question says so |

## The double payment

| Option | |
|---|---|
| Derive an effect's key from its request's | Not built. It does nothing for mail, or once the receiver has forgotten the key. A client may also use a key again after a day, and a receiver with a longer memory would then drop a real payment |
| Ask about the effects of keyed requests | Chosen, for as long as the question is open and a key lasts. The clients date their own keys, so that new work goes on |

The first version counted every resume as a loss, as before. Three `gone-for-good` faults in 45 s of `lab faults` then parked over 5,000 effects, and the run never settled. Those resumes had a majority of survivors, and had lost nothing.
So the machine is now told only when most voters are gone, empty or restored. That doubt is saved with the vote, which closes the gap of [N446](bugs/N446-going-on-from-a-minority.md).

## Noticing a restore

A restore of every folder looked like a cold start. A declaration alone would leave the default unsafe. So a replica counts as restored if its mark names more than its disk has, or if the file `original` does not hold its own inode number and time of birth.
A snapshot of a whole disk keeps both, and has to be declared after a reboot. A majority of folders that are moved at once are taken for restored.
The first version also took a store that is installed with no log for one, so that every `lab` cluster began with a loss.

## Serial numbers

| Option | |
|---|---|
| Refuse to issue any until the question is closed | An outage of all billing |
| List the sequences in the question | The numbers are out before anybody reads it |
| Skip 100,000 for each lost second | Chosen. A lost day leaves a gap of 8.6 billion, times the service's partitions, so a handler must treat a serial number as a `long` |

## What the simulator found

With resumes and restores among its faults, the earlier recovery failed 21 of 600 seeds. One later failure was a redo that never ended: it waited for room in its queue, which live traffic kept full, while no fence could
begin before it was through. It now goes on whenever all that is queued lies ahead of it.

Of the 400 seeds from 1,000 on, three still failed, and were not traced: a needless decision, a kept run that differs from the oracle's, and a withdrawn call that the oracle has rejected.
