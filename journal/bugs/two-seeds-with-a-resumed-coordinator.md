# Two seeds with a resumed coordinator failed

**Found** by fresh seeds of the simulator, while [other checks were tightened](../replaced-tests.md#the-second-reading-after-070). Both were traced to their checks, which [were changed](../replaced-tests.md#two-checks-after-a-resume).

| Options of `lab simulate --seeds 1` | Checker | What it said | What had happened |
|---|---|---|---|
| `--seed 820001 --erasures` | `CompensationsWait` | A pending booking "waits for nothing that is open" | It waited for a decision that was open. The check read the reason from the effect's note, and that is hidden where the effect holds an erased key's data |
| `--seed 830009` | `LimitsHold` | One effect was compensated under a limit of 0 | A reversal was granted under the operator's approval, and its receiver kept failing. The coordinator then lost the repair, and allowed nothing further. A repeat of that same request went through |

600 more seeds of `--erasures` had three failures:

| Seed | Whose | Cause |
|---|---|---|
| 9100259 | The check's | As 830009. The compensation had ended before the loss |
| 9100177 | The engine's | [N5405](N5405-handed-over-charge-is-reversed.md) |
| 9100594 | The engine's | A replay moved a call from before its key's erasure to behind it. Its reads were dropped, so its last revision seemed to hold, and kept results that rested on the deleted rows. Such a call now runs again |
