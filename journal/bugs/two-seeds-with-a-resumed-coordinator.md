# Two seeds with a resumed coordinator fail

**Open.** **Found** by fresh seeds of the simulator, while [other checks were tightened](../replaced-tests.md#the-second-reading-after-070). Neither failing check was changed.
Whether the engine or the check is wrong has not been worked out. Both seeds also failed just before 6866005e3.

| Options of `lab simulate --seeds 1` | Checker | What it says |
|---|---|---|
| `--seed 820001 --erasures` | `CompensationsWait` | A booking of a call that only a replay made is still `pending`, and "waits for nothing that is open". What was sent for it is erased. All 20 repairs are done or discarded |
| `--seed 830009` | `LimitsHold` | One effect is compensated in a repair that the coordinator had lost, and that needs approval with a limit of 0 |
