# K174: An acknowledged approval was on no record

- **Found by.** A reading of the journal, by a model.
- **How it showed.** One fault run said `lost_orders`. Its folder was not kept, so its cause cannot be proven.
- **Cause.** Probably an approval of a repair that was done, which was then not recorded. It is now.
- **Fix.** None in the engine. The run's own check took a follow-up's approval for doubled, since that is on its payer's record too, and is mended.
- **Test.** `PaymentStory` compares the answer to each approval with the record, under crashes and replaced leaders. The planted fault `late-approval-unrecorded` is the old code.
