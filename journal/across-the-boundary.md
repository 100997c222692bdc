# Repairing across a database's boundary

**The problem.** A pilot kept its orders in PostgreSQL and its billing in Unpick: 400 real orders, with an agent that tripled 40 prices and the lines of 154 orders.
The revocation put the agent's 2,184 lines right. It left 106 totals and all 238 invoices wrong, and 188 customers overcharged by GBP 99,670, while every status was clean.
No answer to a decision gave a right total: after a clerk's edit that should have led to 200, `keep` gave 600, "adds" 400, and `undo` lost the edit.

## The options

| Option | Why not |
|---|---|
| Services look up followed tables | It needs a first copy, a token to wait for, and a position for each read |
| Run the SQL again | It sees today's rows, and so reprices old orders |
| Handlers own the derived columns | They write back later than the bill that needed the value |
| Record reads | That only raises questions. None of their answers gives the right total |
| Re-execute the application, as Warp does | It needs the application's code, and versioned tables |
| **Declared rules, worked out inside each transaction's own action** | Chosen. The engine sees rows, calls and effects, so `core.repair` and `core.replay` did not change |

These were reasoned about, and only the last was run: first as a trial of 260 lines with the pilot's rules written out, which ended that night with nothing wrong and raised 439 decisions in two groups.

A rule is not trusted. It counts for a transaction only if it reproduces what that wrote. The adapter names the cells (`CommitRules`), the partition tries the rule on what the database held (`RuleCheck`), and the replay works it out from the right cells (`Rederiver`).
All three, and `attach check`, share one `Evaluation`. Differences leave as one voidable effect, which the adapter folds in after the transaction's own edits.

## Smaller choices

- **Rules travel in layouts.** Each edit already names its layout, so no commit needs a rule's version.
- **Rules go by names, and a migration that would end one is refused.** Following renames needs slots, which a restored dump renumbers. A view or a column trigger would have had PostgreSQL follow both, but refuses `int` to `bigint`, and `CASCADE` drops it silently.
  The first design let a migration end a `derive` with an alert. One rule for both kinds was less code.
- **A sum needs a witness.** Children that never changed are unknown to Unpick. Asking the table when the adapter reports races with later writes, and worsens the longer the adapter is down. The trial's empty `UPDATE` takes locks.
  A deferred trigger records the rows that its transaction did not write. It is only a first copy on demand: the check is always against the journal's order. A plain copy needs none, since a source that never changed cannot be repaired.
- **`attach install` asks the cluster about each `send`.** A typo in the journal would otherwise stop the feed for good, and with it every revocation.
- **Sent text is reported whole,** up to 10,000 characters a row. The first design refused columns that may pass 100, which its own example had.
- **Rules count in each part of a large transaction.** The first design left those unexplained, but a nightly billing run is one.

## Traps

The trial met the first three as wrong answers. `RuleTrapsTest` has all.

1. Work arrives between publishing and the undo. Its values are a live effect, which counted as sent. With 69 orders wrong, `--settled` exited 0. A repair now also waits until the journal is recorded past its undos, and for those effects. The first wait at first held every attached database, which kept a repair open behind an unrelated bulk load. Now it holds only those with rules.
2. A transaction reads before an undo, and commits after it. The trial let the old value count until somebody set the cell. That would rewrite, weeks later and unasked, a discount that happens to equal the agent's price. Now it counts for a minute, and after that a person is asked.
3. Unpick is restored, reads the journal again, and charged a card twice. Such entries run as possible repeats.
4. The database is restored, and its lost bills' calls stand. `steps-lost` needs a repair, and there may be none, so they are a live decision.
5. A reinstatement reprices what was ordered since the undo. That is the serial replay.
6. Steps commit separately, so a total and its lines disagree for a moment. Readers of that moment are put right by 1 and 2.
7. A kept run would bring old derived values back, so no rule counts for a transaction that cites receipts.
8. Found while building: after a restore has lost a revocation, Unpick's "right" price is the agent's. Rules would have tripled every new order. `StrayRows` keeps rules off such rows until both sides agree.
9. Found by following the tutorial with another schema: a nightly job worked every member's fee out again. For those who had joined at the wrong price that changed nothing, and the design took an unchanged copy for a save of the whole row.
   So the wrong fee was written over the repaired one, 750 of 1,500 members stayed charged tenfold, and `{"as": "rules"}` did not reach them. Letting the rule count whenever it fits would reprice an old order that is saved after an agent has put its price back.
   Now both readings are worked out. Where they agree the cell is put right, and otherwise a person is asked (`UnchangedSavesTest`).
10. Found by comparing random edits of another schema with a second database: a total can go stale though every write is explained. The agent moved a line from order A to B, and a clerk changed its quantity and totalled B.
    The repair moved it back, and left A at 150 for lines of 250, in the group that is usually kept. A price of 0 does the same under an ORM, which does not write a total that has not changed.
    Such work is now `+unwritten`, and names the row (`UnwrittenTotalsTest`).

| Option for 10 | Result |
|---|---|
| Work the total out although the transaction did not write it | Wrong for some. Adding a free line leaves the same bytes in an application that totals at once, and in one whose total is fixed at checkout |
| Work it out only for the line that was moved | Not built. Which order is right is known only in the replay, and the rows of its sum would have had to be recorded with the transaction. It would still be a guess |
| Ask only if the line's share was 0 | Not built. It needs each sum's term evaluated twice, and saves one answer for a whole group |
| **Give it a group of its own** | Chosen. The total stays stale until a person or the application writes it |

`RandomEditsTest` then played 800 short nights, in which rows are saved in three ORMs' styles. 247 of them raised only groups that are usually kept, and each of those ended equal to its second database, as did each that raised none.

## Decisions

A `wrong-row` used to be grouped by the first wrong cell that it met, which put 93 harmless notes beside 22 wrong totals. It now goes by what a person has to check: explained, beside (by the columns written), unexplained, or the wrong cell that it overwrote.
Nothing can prove an edit harmless, since a column may follow from another by a rule that nobody declared. So those are still asked. Transactions that an earlier release recorded keep their old question, since a keep covers its text.

A chain of later writes to one cell took a round of decisions for each write: the second meets a wrong value only once the first has been recast. `replace --cascade` now drafts those rounds into one plan, as `undo --cascade` does.
Marking the cell, so that later writes count as differences by themselves, would have changed work that nobody was shown. It takes a round of drafting for each link, and was tested with 150.

The first design listed unexplained writes until a day after the undo. Each discount would then reopen a closed question. The list ends at the undo, and a later write is asked about only if an undone value explains it.

The number of decisions has not fallen, and that is on purpose. The benchmark settles a night with six answers, but only since it knows that `keep` is right.
This is what an operator has to do at its default size of 400 made-up orders, with 748 more during the repair:

| Asked | Items | Takes |
|---|---|---|
| `+explained` | 963 | One answer |
| `+beside`, for notes and for addresses | 43 and 39 | One answer each |
| `+unexplained` totals, and prices that somebody overwrote in lines and in items | 11, 4 and 3 | A look at each |
| Four `unseen-readers` questions | 24 in each list | Reading them, and one command |

So 1,063 decisions come to three answers in bulk, 18 to look at, and four lists. The last two grow with the night: here about one order in 22 needs a look.

Two ways to ask less were weighed:

| Option | Why not |
|---|---|
| Keep `+explained` unasked | An order also has a quantity and a customer, which may follow from the wrong price. And an agreed total can equal the sum by chance. The refunds would leave on a guess |
| Keep `+beside` unasked | No rule says that a column is independent. It would need a new declaration, whose mistakes nothing could check |

Could a rule settle any by proof? None, since the record has no reads. In each group two applications leave the same bytes, and need opposite answers:

| Group | One needs `keep` | The other does not |
|---|---|---|
| `+explained` | It inserts a bill for the order's total | It inserts that bill only for totals over 200, and the right total is 100 |
| `+beside` | It notes "Fragile" on a line | It notes that on lines of over 200 |

Nor does the SQL help, since an earlier `SELECT` may have chosen the statement. Only a plain add by key goes unasked, and that is a judgement too: `unseen-readers` covers it.

## Verifying

`verify` left attached transactions out. Without that exemption the oracle lacked two rules: a transaction's question is its handler's answer, and a transaction that is recorded after a revocation need not have been made after it.
Every test of an attached database now ends with the oracle's check. Its first run over 302 finished repairs differed from the engine once, by that second rule.

That shows Unpick's cells to be right, and says nothing of the database. `--db` closes the gap.

| Option | Result |
|---|---|
| Compare the tables with the copy's cells | Not built. The application would have to pause, since the copy is older than any query |
| Compare the cells with what the engine noted of the database's rows | Not built. Both come from the engine |
| **Compare the cells with the journal at the copy's last transaction, and the journal's end with the tables** | Built, in the one pass of `attach verify` |

Over those tests it found 28 differences. 26 were true: refused undos, lost ones, and undos that the cluster did not know of. Two were not: a dropped table, and an add to a number of 121 digits, of which Unpick has only a digest. The report now lists both kinds as trusted.
A row that differs, and that an undo changes after the copy, is a gap and no error. The handler that replays a transaction is the engine's own, so a mistake in `Rederiver` would verify. The second database of `NightTest` is the check on that.

A report is `verified` only once a person has closed each `unseen-readers` question, and its first line still names those tables.

## Measured

`lab bench boundary`, on a machine that twelve other builds shared, so the times are no benchmark.

| Run, on PostgreSQL 18 with real orders and four live writers | Wrong before | Wrong after | Groups | Rows right, all settled |
|---|---|---|---|---|
| 400 orders, and 715 during the repair | 2,191 lines, 162 customers, GBP 81,074 | Nothing | 6 | 4.7 s, 10.5 s |
| 16,000 orders, and 14,066 during the repair | 67,571 lines, 1,845 customers, GBP 3.1 million | Nothing | 6 | 94 s, 205 s |

The aim was 90,000 lines in 60 s, and that is missed. The larger run shared its eight cores with compilers and tests. It was not profiled.
A database is one partition key, each changed transaction adds a step, and the six groups were kept one after another.
With rules, placing and billing orders ran at 0.66 of the rate of a plain database, as the median of three noisy rounds with the nodes on the same cores. The aim was 0.70.

### The search

Both aims were missed at first. The real orders give at most 67,571 wrong lines, so larger runs repeat them under new numbers.

| Orders, and wrong lines | Machine | Rows right, all settled |
|---|---|---|
| 2,000, and 14,956 | 32 quiet cores, three alternating runs | Before the change below 6.8 to 8.9 s, and 15.3 to 19.0 s. After it 7.7 to 8.5 s, and 16.2 to 18.5 s |
| 4,000, and 29,784 | 8 crowded cores, one run each, under a profiler | Before 38 s and 85 s. After 28 s and 59 s |
| 12,000, and 91,330 | The same cores, one run, before | 245 s and 524 s. Nothing was wrong, and `verify` signed it in 41 s |
| 12,000 | 32 quiet cores, one run, after | It was stopped at 270 s, with the night included, and had not settled |

The guess was the adapter's undos. The profile has the database's one partition thread instead, and 60% of that in the search for effects that hang on open decisions.
An order refers to its items, whose stock every order changes, so nearly all of the night hangs on any decision. The search decoded an order again for each item that led to it. It now skips an action that it has visited, and weighs each once.
That took its samples from 1,886 to 936, and the leader's CPU time from 93 s to 67 s. On the quiet machine it gained nothing that shows at 2,000 orders. The measured form also skipped decisions that had been visited, which was not kept.

The search was still half of that thread, and ran again after each group that was kept. But a transaction's writes and calls depend only on what its rules read. Any other changed value only raises a question, as a changed citation does, and those were never followed.
So a search in a database now follows only the cells that some recorded rule has read or written (`RuleCells`). That also frees money sooner: a decision about one order no longer holds the refunds of all that share an item's stock.

An answer can write more than its transaction did: `{"as": "rows"}` brings back the cells that it only saw. So from an open decision the search also follows the rule cells of each row that it could restore.
The first form took every written row for such a one, to save decoding the input. A test showed that an add to an item's stock then led to its price, and so to every later order again.
`NightTest.noAnswerToAnOpenDecisionChangesABillThatHasBeenRefunded` answers at random. It passed 12 seeds, and failed four of them with `search-forgets-restored-rows`, of which two are kept.

The adapter read the history of every row of a transaction, though a step of derived values changes few, and the others include the busiest. It now reads only those, and parses a ruling only when it meets one of them.

| On 8 crowded cores, under a profiler, one run each, with PostgreSQL 18 | Published | Rows right | All settled | Samples in the search | In the adapter's reading |
|---|---|---|---|---|---|
| 4,000 orders, before | 5.4 s | 17.5 s | 33.6 s | 605 | 103 |
| With both changes, in the first form | 6.4 s | 15.0 s | 21.2 s | 118 | 33 |
| 12,000 orders and 91,330 wrong lines, as kept | 14.5 s | 36.4 s | 49.1 s | 141 | 99 |

The two changes were not timed apart, but their samples are on different threads. The first row's machine was also quicker than the one of the table above, so compare no times across the two tables.
The 49 s are now spread out, and the stages still run in turn:

| Stage | Seconds | What it is |
|---|---|---|
| Drafting and publishing | 14.5 | One key, so one job at a time |
| Handing out steps | 4 | The partition decodes each undone transaction, to note its wrong values |
| Undoing | 14 | One connection, whose own changes are recorded and packed |
| Recording the last undos | 4 | About a dozen look-ups for each row |
| Listing and keeping 13,798 decisions | 13 | A keep replays its transactions. Finding their parts decoded them twice more, which has since gone |

None of this has been timed on a quiet machine. This is the run to make, against 19ae21684, with the Online Retail data set twice over. It takes about five minutes, and the keys are `repair_s` and `throughput_share`.

```sh
(zcat online-retail.csv.gz; zcat online-retail.csv.gz | sed '1d; s/^/9/') > orders.csv
./unpick lab bench boundary --orders 12000 --orders-from orders.csv --json
```

### The trigger

Placing and billing orders ran at 0.56 to 0.70 of a plain database's rate on the quiet machine, in six runs with a median of 0.61. The rules are not the cause. This is the server process's CPU time for an order of 20 lines and its bill, which write 43 rows.
Each figure is the mean of three rounds of 250, with the databases taking turns order by order, on PostgreSQL 15.

| Triggers | Milliseconds |
|---|---|
| None | 4.6 |
| One that only returns | 4.9 |
| With the checks of the name, the nesting and the statement | 5.7 |
| With the row's images and their insert, which is all of the recording | 7.2 |
| With the rules too | 7.3 |
| The recording, with its values put into variables first | 7.2 |
| The recording, without asking for the call stack | 7.1 |

0.70 needs 6.6 ms, and neither small change comes near. A profile of the server showed why values in variables gained nothing: the executor sets an insert up anew for each row, and that goes by the table's 18 columns.
These are shares of a plain database's CPU time for the same order, on PostgreSQL 18 and a busy machine, in two runs of 800 orders. The databases took turns in a shuffled order, since in a fixed one an empty trigger had seemed quicker than none.

| The trigger inserts | Share |
|---|---|
| 18 columns, as before | 0.66, 0.66 |
| The same, after fewer checks | 0.66, 0.67 |
| Five columns, with the small fields in one composite value | 0.68, 0.69 |
| The same, with no index | 0.72, 0.71 |
| **The xid and one composite value** | 0.71, 0.71 |
| The xid and one text | 0.69, 0.70 |
| Nothing, after the checks | 0.82, 0.83 |
| Nothing at all, but for the witness | 0.85, 0.91 |

Those forms were stripped of rare cases. The whole trigger, with somebody revoked, went from 0.63 and 0.63 to 0.66 and 0.69. Large entries, marks and earlier releases' writers still use the wide table, and a view joins the two.
The check of revoked names now comes before the insert, so a revocation waits for the locks on the application's tables, and not on the inbox.

| Rejected | Why |
|---|---|
| No index | A long snapshot, as of a dump, keeps dead entries, and every drain would pass them all |
| Gather a transaction's rows in a setting, and insert them at its commit | The agent could clear that setting |
| A trigger for each statement | This application writes a row in each |

The benchmark's own `throughput_share` was 0.59 afterwards, in one run with the nodes, the adapter and other work on the same eight cores.
What is left is spread over the interpreter, so about 0.70 of the CPU time is the bound for PL/pgSQL here. A trigger in C, which hosted databases refuse, or the write-ahead log in place of triggers would pass it. Neither was tried.

### Competing writers

With eight competing writers, 4 to 8 of 240 orders ended otherwise than a serial judge had them, and the repair's lists named each (`NightTest`).
The first form of that test failed on an order that nothing named. An edit had run before its order was committed, and so had changed no row: the database was not serial there, with or without a repair.

Later it failed once more, on the order `o1`. 160 runs with random pauses did not repeat that, but the three nights' requests explain it. In two of them the agent triples `o1`, and no race leaves that wrong.
In the third the agent never touches `o1`, and a clerk's edit is next to its bill. A bill that reads before the edit commits is unexplained. It was listed only if `orders.total` had been wrong by then, and this early only prices had.
That filter was the fault: it took an unexplained value to be made of its rule's sources. A total of "the catalogue price less 10" was missed in the same way, and there the agent's price did stay in it.
Now each table's question lists every unexplained write from the time in which that table was wrong, and the filter is gone. `RuleTrapsTest` has both cases. A write can now be in several lists.
At 12,000 orders each had 5,070 items, and most were the agent's own undone writes. Those are left out now, which also keeps them from naming an order in `NightTest`.

## Not done

- A value that another writer changed between its read and the commit is unexplained. The benchmark's live writers compete only for stock.
- The untraced status names tables. Their columns are only in the question's list.
