# A busy key's draft put every node in a crash loop

**Found.** A known issue, which an outside check by a model ran on default nodes. 200,000 readers of one bad row, each writing 2 KB under
one key, made nodes exit again after each restart.

**Cause.** A key's whole draft stayed in memory until it switched: its segments, a mark for each row, and every drafted value. Only keys
under 64 KiB could move to the store.

**Fix.** A job that leaves a draft heavier than 2 MiB, or 16 KiB when memory is short, spills it: entries by position, chains by row, and
long chains in pages with their sums. One base segment replaces the key's others, and no job gets the key until that is committed. The
partition's thread finds a row's mark in the same record. A new leader that finds heavier segments, as an earlier release left them, spills
them 512 KiB at a time before anything builds the draft. The simulator's tiny caches now spill nearly every draft.

**Test.** `LargeDraftsTest.aBusyKeysDraftGoesToTheStore` and `aLeaderWithLessMemorySpillsWhatItFinds`.

**Cost, and what is left.** Storing only the values by address was not tried, since a million small rows fill the heap too. Copy-on-write
pages among the blocks were rejected, because random row keys would rewrite nearly all of them at each spill. A heavy draft is written
twice, and its key waits for a commit at each spill. A long chain keeps one list entry in memory for each 128 steps, and a key's scans keep
an entry for each row that they have passed.
