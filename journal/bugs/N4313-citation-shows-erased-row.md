# N4313: Another action's citation showed an erased row

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** A clerk had read her row before writing a ticket. The ticket's action, its decision and the exports had all her fields.
- **Cause.** A partition hid only its own keys' actions.
- **Fix.** A partition's answer names the other keys' rows that it shows, and the node asks their partitions before it passes the answer on (`inspect.ErasedReads`). Telling every reader of an erasure was rejected, since it would copy the key into every service.
- **Cost.** One more round of queries for listings, while history from before the last erasure is retained. The rows of a silent partition that has an open erasure are all hidden.
- **Test.** `ErasedIsHiddenTest.herRowIsHiddenInTheActionsThatCitedIt_andNoOtherRowIs`.
