# What only the lost history knew

Seed 87000011 failed once its coordinator was forced to go back. Ordinary seeds draw that in one run of twelve, and two losses in a row far more rarely.
So 7,000 runs were bent to have it, and 5,000 to have any loss. Ten failed. Most had one root: a fact about a loss was kept in one place, or noted for one partition, and a second event hid it.

| Seed | Wrong | Rule |
|---|---|---|
| 87000011, 141000045 | A resumed partition obeys again at once, so only the redo knew which repairs it lacked. The coordinator lost that redo, and revoked work stood | The partition keeps its standing at the loss, and reports that |
| 141000929 | A partition that was still ending a lost epoch reported it under the new history's stamp. After a second loss it passed for a new repair with the same number, which never ended | A stamp is taken once its directive has been followed |
| 389387922473, 143003684 | Only the first partition that was ahead had its count of follow-ups taken over. No other's was ever applied again. One resume was enough | A report that starts past the count is believed. That deleted the takeover |
| 143000862 | A plan that was discarded in the lost history was applied anew. It published, and then ended without its revocation | It is drafted again, or goes on whole if it has published |
| 142001975 | A caller dropped its packets a second time while its callee was still fetching. It listed only committed actions, so two calls never ran | It answers once the drop is committed |
| 140401140 | A callee that went back to before an expiry took expired callers for lost | No follow-up names an expired action |
| 141000015 | Another question hid `read-lost`, which only a redo can find. A later repair ended that one, and the action was replayed unasked | `read-lost` comes first |

## A lost write, or a lost repair

A reader saw only that a value had changed in the redo, and asked. The options:

| Option | |
|---|---|
| Each look-up records its writer | Costs every live write and look-up |
| The source compares the read with what it has left | A guess, since a lost write may have set the same value. It also needs a message, and a frontier held at the start |
| Ask only if the reader had heard a stamp that is lost | The look-up's own registration is a batch, so the known case stayed |
| **Each message also says which batch last had an action** | Taken. One number in a message and in the stored stamp, and exact: a reader that heard of no lost action saw no lost write. After a restore that is every reader |

`StateFollowsOrders` no longer plays such a run again. If the source has lost any action that the reader had heard of, and the redo changes the cell, the reader is still asked.

## A node that the cluster has forgotten

A joined node that is missing from the topology was either removed or forgotten, and the two need opposite acts. The topology now keeps the names of the removed, and any other offers its own copy, or joins again.
With all four replicas on such a node and ten writes that only it had, each group came up as `forked`. Before, nothing said that those writes existed.

## Open

- **A handover whose taker loses it** (143000371). The giver stops waiting, and counts as `re-executed`. It could take its holding back as a question. But it cannot tell a lost handover from a lost answer,
  and any loss in the service abandons the wait, so a live taker and a person could both reverse one payment. It has to ask the taker, with retries, over a link that a loss renumbers. Not built.
- **The simulator's patience** (143002230). A resume left 1,500 effects in doubt, each due ten look-ups. Fifty rounds of retries gave the last ones three.
