# Measuring a repair

0.3.0's benchmarks said how long a repair took, and whether its end state was right. They could not see what it cost,
whom it stalled, or what a reader saw on the way, and every workload had been written with the engine in view. The
figures here are single small runs of 0.3.0's engine, `--shape compact`, on a machine that was busy with other builds.
They show that each measure works, and are no results.

## Reads during the repair

The oracle compares end states, so a row that vanished for seconds and came back passed every check. Three ways to judge
a read were considered:

| Option | Why not, or why |
|---|---|
| A cell is outside the closure if no revised write has it in its mask | An insert sets every cell. A handler that does `if (!exists) insert` would put the very field that vanished into the closure |
| A cell is outside if it is the same before and after | It would blame a counter whose changed adds happen to cancel, and needs a second rule for live writes |
| A cell is outside if no revision changes it otherwise than the first run did, by value | Built first. Such a cell has one history, and a receipt's clock says exactly which value a read must have seen |

That check read only the live actions and the revisions, and the figures below are its own. But it excused a cell for good once any
revision had changed it, and the simulator had a second rule for the same promise. The benchmarks now use that one, `UnaffectedValues`:
a value counts again once both histories have set it alike. The price is one more pass over all records, a thread for each partition.
Rows are sampled from the stores and not from the repair's listings, which an engine could get wrong.

With 10,000 rows that the agent created and others then annotated, 161 of 345 reads found the row missing, while every
other count of that run was zero. `night`, `old`, `hot-row`, `vanishing-chain`, `queue` and `tpcc` gave none in 7,862 reads.
It is a sample: a wrong value that lasts a millisecond on one row will be missed.

## CPU and log bytes

`repair_cpu_s` reads the process table, so it has no figure on separate machines. The new counts come from `/metrics`.
A scrape runs on a node's event loop, so there is none during the repair or within the five seconds before it.

Work that is put off has no end that can be seen from outside. Counting stops when the nodes' CPU is back within a tenth of
its earlier level. Two limits remain:

- A write buffer that is flushed long after that is not counted.
- A repair that stalls live writes is credited with the CPU that they did not use. `hot-row` gave 58 µs an action with a
  `least_second_share` of 0.33, against 275 µs and 0.94 for `night`. The two figures must be read together.

## The worst second

Whole seconds can split a stall in two: 0.6 s across a boundary would show as 0.7, and shows as 0.4 with a window that may
begin at any tenth.

## Applications

An application is a package that is found by its name, so that adding one edits no shared file, and the same folder can be
copied into an older checkout for a comparison. Its rules also run on the damaged history, which shows whether they can fail.

Its history runs beside Tidewell's, whose traffic goes to other partitions and would not notice if the application's
stalled. So an application also sends requests to its own sound keys. In `queue` with 500 jobs, the repair took 11 s and
live p99 rose from 410 ms to 2,230 ms.
