# K214: A large transaction can be half undone (also K123)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Its parts are separate actions, with separate effects.
- **Fix.** [N2013](N2013-half-undone-transaction.md) gives them one verdict. The undo or reinstatement of a part waits until the adapter has those of the others.
- **Test.** `TrapsTest.sendingOnePartOfARefusedUndoLeavesNoHalf`. Also `sendingOnePartOfARefusedReinstatementLeavesNoHalf`.
- **Cost and limits.** **Still open:** over 256 parts take several commits. Letting one step rule all parts was dropped by reading, since it would bring back a part that 0.5.0 had undone alone.
