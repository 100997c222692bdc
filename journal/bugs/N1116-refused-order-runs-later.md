# N1116: A refused order was carried out when a paused node woke

- **Found by.** An outside check of clients' records, by a model.
- **How it showed.** A reinstatement was refused because of a plan. Its first copy ran after that plan was applied, and brought the bad price back.
- **Cause.** Clients take a `conflict` as final, but the coordinator kept no refusal under its key.
- **Fix.** It keeps them. A node that refuses a patch, a release or a decision about actions tells the coordinator first.
- **Test.** `RepeatedOrdersTest.aLateCopyOfARefusedOrderIsRefusedToo`.
- **Cost.** A program that repeats a refused order must use a new key.
- **Outside effects.** Their answers go to the partitions. A node that refuses one first has every outbox that a copy could reach keep the refusal, and then the coordinator, where a copy would count as the first of two words. If an outbox has carried it out, the answer says so instead: `RepeatedOrdersTest.andThatOfAnAnswerAboutOutsideEffects`.
