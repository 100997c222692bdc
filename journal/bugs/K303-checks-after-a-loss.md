# K303: After a loss, the checks took too much on trust (also K304, K306 and K307)

Found in a reading of the checks, by a model. No run showed them.

| Bug | Was | Now | Still |
|---|---|---|---|
| K303 | Only a receiver's final balance counted, and `maybe-sent` explained any payload | Each step needs a change that some history published, and the old goes before the new. A question explains only payloads that its effect has had | A lost history's revisions are the engine's. Effects with one reference share their allowance |
| K304 | `--restores` looked only for two like sends | It compares the receivers and the listings with the oracle, and counts calls that never ran | It leaves out each reference for which a lost repair or a lost action sent anything, and answers no decision |
| K306 | No reader was watched if a repair was open. `read-lost` passed for any read of a partition with a loss | Every revision of every reader of a lost write is judged. `read-lost` passes only for a read in the lost time | Another doubt may stand in for it. `verify` cannot demand it, since no store says what was lost |
| K307 | The stores said which orders count | `OrdersInForce` follows each repair that published, in any history | The stores decide for the principals and actions of a lost repair that was cut short, or if partitions went back too. Such runs have no patches or expiry |

The tests are three cases of `EffectCheckTest`, and the planted fault `lost-writes-readers-replayed`.
Nothing proves `OrdersInForce` yet: it missed planted faults that revived or dropped a lost repair's revocation, in 90 seeds each.

One `--restores` run passed the new comparison. Two of seed 274631922373741 were stopped before it. In the one that was looked at, all repairs were done, and the run still waited for empty queues.
The guess is that look-ups of steps in doubt, which go on for an hour, kept them busy.

The stricter simulator found no bug in the engine in 550 seeds with losses. Five failed on a mistake of the new check, which read the verdicts of a discarded repair.
In one, `verify` called a right cluster wrong after a lost reinstatement, as it did under the old checks (see N2363 and N2403). Answering the decisions found more: [N2400](N2400-decision-shows-another-payload.md) to N2402.
