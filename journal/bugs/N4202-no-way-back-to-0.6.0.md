# N4202: 0.6.0 cannot restore a backup once 0.7.0 has uploaded to it

- **Found by** an outside check of upgrades, by a model. A restore with 0.6.0, to before the full stop, ended in "This batch has format 2".
- **Cause.** By reading, 0.6.0 replays the coordinator past the cut, into batches of the later release.
- **Fix.** None is possible, since 0.6.0 is released. The changelog gives the step: copy the backup after the full stop and before the new release starts, or give that another `backup.url`. Such a restore knows no later erasure or revocation. [The plan](../format-changes.md) keeps this from 0.7.0 on.
- **Test.** None. The step was not run.
