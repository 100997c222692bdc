# Checking that a resume of the coordinator is only a failover

## The problem

With [pages](pages.md), a resumed coordinator is to lose nothing that anybody has heard of. But both random checks excused nearly everything after such a resume.
The simulator judged no repair until all was at rest, and took the orders in force from the stores. The check of records dropped eight rules, among them every value.

## The simulator

| Option | Why, or why not |
|---|---|
| Play each seed twice, with a failover and with a resume, and compare (argued) | Under faults and load the two part at the first message. `ResumeIsAFailoverTest` does it for calm runs |
| Take the excuses out wherever the coordinator is resumed (argued) | They are right when a partition is resumed too, or pages have a gap. That fallback must still be met |
| **Resume only the coordinator, and tell no checker** | Chosen. Every checker judges as in any storm, so there is no list of excuses to keep short |

`ResumesAreFailovers` adds what no other checker would see: the tables must be those of one commit, every confirmed order is there, and nothing is redone or lapses. The survivor lags, or is a replaced leader. A quarter of the runs lose it twice.
Runs about money resume it from any of its commits, after 15% of approvals.

| Planted fault | Caught |
|---|---|
| `table-is-left-out-of-pages` | At seed 17 of `--losses`, by the comparison of tables |
| `directive-leaves-before-its-page` | **Not by 300 seeds** at first: a directive and its page leave together, and nearly always both arrive. Now the coordinator's last messages may reach only one partition, and seed 17 catches it |

The checks' own mistakes on the way are in [replaced tests](replaced-tests.md#mending-what-that-reading-found). The simulator found no fault of the engine: its first form had no replaced leader, and did not look for lapses. The check of records found both.

## The check of records

[This patch](patches/record-check-judges-resumes.patch) applies to the outside check's `load.py` and `check.py`. A resume of the coordinator no longer counts as a loss, so values, states, limits, listings and payments are judged.
A run also fails if no order was confirmed while the survivor was cut off.

    SHAPE=split ISLAND=coordinator SLOW="resume resume resume all deploy" ./run PATH/unpick SEED

| Seed | Commit | Result |
|---|---|---|
| 7101 | ad8897dfe | **Wrong:** a done repair's approval lapsed, though the books were whole. Fixed in 374f81b1a |
| 7102 | ad8897dfe | **Wrong:** the survivor had been the leader, and confirmed orders were lost. That is N6601, fixed in b5b6e9218 |
| 7103 | after b5b6e9218 | **Wrong,** as 7101 |
| 7201 to 7205 | after 374f81b1a | Right, through 13 resumes, with 90 orders confirmed while a survivor was cut off. **Only 7204 passed as first judged** |

The check was changed three times after those last runs had failed it, and all records were then judged again. 7101 and 7102 still fail. No second reader has checked these changes.

| Failed | Rule | Why it was wrong |
|---|---|---|
| 7201, 7202 | One event has one webhook id | [The manual](../docs/reference/monitoring.md) allows a second after a resume. It is now excused only for an event that was sent in the lost time |
| 7203 | Any amendment drops its action's citations | That was 0.7.0's rule. Now only one that answers a question does |
| 7205 | That question must be a published one | It may be one of the plan that the amendment joins. The first mending had missed that |
