# The oracle checked a recorded run with a decision's code

**Found by** the simulator, in seed 5747003 of `--overtaking`, and traced by a model. The check was wrong, and not the engine.

**How it showed.** A revocation made a call throw, and an operator answered `run`, with a later release. A reinstatement then gave the call its recorded reads back, so it stood as recorded, as [the rules](../../docs/internals/replay.md#what-becomes-of-each-action) say. The oracle called that record wrong.

**Cause.** A thorough check makes each recorded run again. It did so with the code in force, which was the decision's. `verify` does not check so.

**Fix.** A recorded run is made again with the code of its time.

**Test.** `RecordedRunTest`, which was seen to fail.
