# The search for one wrong fault run

`lab faults --minutes 1.5 --seed 162883831346677` was once wrong on `53e37c6`, and its counts were lost. So which fault it met cannot be known.
The search found two wrong answers that were in that commit, and one stall. A fault run's seed fixes little of its timing, so
repeating it was no better than fresh seeds.

## Runs

All had those options, on virtual machines of 8 cores. For about half of the first row, two runs shared a machine.

| Build | Runs | Wrong |
|---|---|---|
| `53e37c6`, and `c4824c0` with the same engine | 160, of which 52 with that seed | 3 stalls, all on shared machines |
| `f818f45` | 10 | 1 needless decision |
| `53e37c6` with a pause of 2 ms in each doubt | 19 | 1 needless decision |
| `f818f45` with that pause | 6 | 2 needless decisions |
| The same, with the first fix below | 17 | None of that kind. 1 needless question about a fix by hand, and 1 stall on a shared machine |
| Both fixes, and no pause | 40 | None |

## A judgement saw two values of one cell

The wrong revision asked because a cited price had changed, and yet its own reads had the price as cited. No single state explains that.
Workers read `RemoteValues` while the partition's thread changes it. That was thought safe, since the readers of a changed value are visited again.
But the judge checked the citation, a notice put the value right, and the judge then recorded its reads. The second visit found that those held, and kept the doubt.

The window is microseconds wide. Pausing in it raised the rate from 1 in 170 runs to 3 in 25, which confirmed the cause.

| Option | |
|---|---|
| Judge again if any notice came meanwhile | Notices come all the time, so a job might never end. |
| Never reuse a draft | Each needless visit would run its handler again. |
| Keep each remote value as first read, for one judgement | Chosen (`RemoteValues.Steady`). It costs a small map for each visit that reads one. |

The other state that changes under a job, a verdict and a pairing, is read once or checked on the next visit.
**The simulator cannot find this kind**, since it runs each job in one piece. `DraftSourceTest` plays the interleaving by hand.

## A new leader kept a question whose debt had gone

A delivery of 3 was asked about as a fix for a reservation of 3 that no repair ever took back. The reservation had been cancelled in the draft,
and had come back. The delivery is visited again when its pairing changes, but pairings live in memory, and a new leader works them out from the debts.
One that opened between the debt's withdrawal and the next pairing never had the old one, and so saw no change. That partition had four new
leaders during the repair. Now a new leader visits each action that is stored as paired and has no debt (`PairingTest`).

## Stalls

With two runs on 8 cores, about one in 25 counted `stalled_writes`: a probe of the busiest partition went unanswered for over 20 s.
Each began when a node that had restarted at most 20 s before took the lead. In the one whose history was read, the partition went on committing
hundreds of actions a second, behind a backlog that was longer than the probe's time-out of 3 s. No run that had its machine to itself stalled.
**This is not mended.** A node on a saturated machine should probably wait longer before it takes its groups back.
