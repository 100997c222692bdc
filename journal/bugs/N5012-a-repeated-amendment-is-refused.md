# A repeated order to amend was refused, though it was saved

**Found by** an outside check of the core, by a model.

**How it showed.** The order was repeated under its key after the action's author had been revoked. It got 400, while its plan was open.

**Cause.** A node has the partitions check an order before the coordinator sees its key, and the coordinator knew an order only by the verdicts that came of it.

**Fix.** The node sends a digest of the client's order, with the verdicts or with its refusal. The coordinator keeps the first answer under that. So a late copy of a refused order does nothing either.

**Not chosen.** The way of decisions, which answers any content with the key's repair. A bad order under a used key would seem to be saved.

**Test.** `RepeatedAmendmentTest`, both seen to fail.
