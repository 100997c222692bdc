# Forked histories

## The problem

A later lineage, or a majority, made the other replicas rename their folders and start empty. [N822](bugs/N822-a-forgotten-resume-wins.md) lost 50 of 50 rows that way, and `status` exited 0.
Two stories leave the same evidence. Either a and b were named as gone and served on, or a restore has forgotten c's resume. In the first c should win, and in the second a and b.

## The rule

Rank decides only who stops. A stopped replica is emptied unasked only if the serving side provably has its whole log. Otherwise it is `forked` until `replica choose`.

- **The proof** (`LogHistory`). Two logs that share a reign agree as far as both have entries of its term. Any reign may be missing from the file, so the next one on record does not say
  where a term ended. Each reign therefore notes the term of the entry before it. That also exposes two histories whose reigns interleave without crossing. An end that may never have committed counts as acknowledged, since nobody can tell.
- **All reigns are kept,** at 32 bytes for each election, in the file and in each answer about a replica's state. The evidence of a fork lies just after it, which is the part that a limit of 128 dropped.
- **A leader sends entries only to a node that has shown its reigns** since the leader started. Before, only the receiver checked, and only if it had happened to ask.
- **A replica whose own member is at work in another history stops,** at any time, and not only as it starts. That ends the two leaders of [N821](bugs/N821-a-placement-deposes-a-sound-group.md).
- **A rival's list of members retires nobody.** Found by reading: a replica outside the placement would have renamed its folder to `.moved` on the rival's word.
- **A resume is refused** if its survivors contradict each other.
- **The choice is a resume.** Both sides halt, the winner's is resumed in a lineage and a term above both, and only then do the losers give way, each only to a later lineage than its own.
  So an order that is cut short leaves the choice open, and the engine sees nothing new. A winner that already serves in a later lineage is left alone only if no loser has entries of its own ([N2611](bugs/N2611-dropped-request-pays-twice.md)).

## What the tests found

- A choice that was cut short could leave one of the winner's replicas halted, in 7 of 150 seeds of the gone majority. The side is now resumed if any of it is.
- Of the 49 cases of `ForkSimulationTest`, `forks-are-settled-by-rank` fails 43, and `leader-overwrites-strangers` 5.
- On three real nodes, one side had 20 rows of its own and the other 10. Choosing either left exactly its rows, and a later revocation undid them all.

## Considered, and not built

- Letting a resume name its survivors' marks, as N822 proposed. It would guess better, but a gone majority's writes were acknowledged too.
- Stopping both sides. Any old disk that a supervisor starts would then halt a sound group. The price of not doing so is that the outranking side serves until the choice, even if it is the forgotten one.
- Treating `--gone` as the choice. The forgotten resume carries that word too.
- Sending only the reigns that the asker lacks. It is worth doing if groups reach tens of thousands of elections.

## Losers stop first

`replica choose` at first settled one group after another, the coordinator first. That winner then heard partitions of the losing side, found them ahead, and took their revocations over as orders that it had lost.
On three real nodes this happened in all four runs in which the losing side had given an order. In one, its reinstatement brought a revoked agent's price back and unblocked the agent.
So the losers of every group stop before any winner is resumed. At first the command did that with a second order, which HTTP callers had to know of.
Now the choice is one order for the whole cluster (`HistoryChoice`), and no group can be settled alone.

## One fork holds every group

A replica whose whole log the serving side had was still emptied at once. Where the returning side had not written to the coordinator, the operator's choice then left the loser's
coordinator in place, and its reinstatement was redone in the winners. "Nothing of its own" is true of a log, but a side's history is also what it does not have.

| Option | Verdict |
|---|---|
| Never empty a replica unasked | Simplest, but every old disk from before a resume would need an operator |
| Wait while another replica of the same node is forked | Misses groups on other nodes, as in `ForkedGroupsTest` |
| Survey all groups before giving way (`ForkSearch`) | Taken. A node's replicas share one search, and a lasting fork costs one survey a second |

## Both sides stop

The outranking side used to serve until the choice, which could then drop all that it had acknowledged meanwhile ([K215](bugs/K215-forked-group-serves-on.md)). Now a stopped replica halts the other side, once its own is known to have committed
something that the other lacks: it has applied such an entry, has a reign of its own, or is a majority (`Fork.isContested`). Every other group with two sides stops too, since the choice is one for all.

| Option | Verdict |
|---|---|
| Stop for any entry that the other side lacks | Rejected. A gone leader nearly always has one, so one machine that is switched on a week later would stop the cluster |
| Stop only for entries that are known to have committed | Taken. A lone node with an unproven end still stops alone. To choose it drops what the others took since, after that is written out |
| Stop inside Raft, at the first message | Not built at first, since we thought that only a survey has both sides' reigns and members. The serving side went on for a second or two. [It is built now](bugs/K215-forked-group-serves-on.md) |

A choice first tells the losers that they have lost, or they would halt the winners again as those resume. An order to halt names the lineage that was surveyed, so a late one does nothing. Nor does one from a removed node, which no survey would show to the operator.

**Written out first.** Before any winner resumes, each loser finds its last shared action by a binary search over the winner's best log, and syncs a file of all that follow. `--dry-run` does only that, so the operator can see both prices.
Orders and repairs' steps need a store that has applied its whole log, so `replica dropped` still lists those afterwards, from the kept folder.

**Steps on both sides** ([N2613](bugs/N2613-dropped-omits-repairs.md)). The plan was to compare steps by key. But the same key on both sides is the worst case at a receiver that does not deduplicate. So a step counted as shared only if its repair had ended by the last shared action. That still hid a step which such a repair took later, as when both sides answered one decision.
Each repaired effect now notes its partition's clock at its last attempt, and is listed unless that is before the last shared action. An effect that an earlier release last sent has no such value, and goes by its repair's end.

**Restores** ([N2610](bugs/N2610-left-out-nodes-spoil-the-backup.md)). A time at which the backup shows two histories needs `--side`. Following the later choice was not built: the backup has no record of it, and a fork may never have been settled. The side is part of the ticket and of the restored cluster's parent.
A first version took a group for forked only if both sides vouched for that very time. On real nodes an election left a gap in one side's chain, and `--side left-out` got the other side's coordinator. Now that time is refused.

On three real nodes with four writers, the last write was acknowledged 0.5 s after the left-out nodes were up, and all 2,158 were in the loser's file. Each side's restore had its own total.

**Fewer forks.** A resume is refused while a node that it names uploads to the backup. It watches that node's head for five seconds, if the last upload is under ten minutes old.

## What remains

- A gone majority serves until it meets a survivor. The runbook says what to do.
- A group that never lost its majority has one history. So has one whose old replicas came back, and gave way, before any that had writes of their own. The winners take its orders over. The runbook says so.

## The lost time of a choice begins at the fork

A choice is a resume, and a resume dated its loss from the winner's last clock. But the losers had served before that, while the winner did too. On real nodes they refunded a payment in that time.
The provider had got nothing in the listed times, so a true `holds --others unchanged` refunded it again.

The losers already search for the last action that both sides have, to write out the rest. Its time now goes with the order to resume, and replicas keep it with their doubts until a leader has stored a batch.
A separate order to the winners was the other way, but they would serve with the short time until it came. On a partition that was long idle before the fork, the time begins earlier than it need.
`ChosenHistoryTest.theLostTimeHasAllInWhichTheLosersServed` fails without this.
