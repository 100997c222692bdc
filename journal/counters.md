# Counters in a long history

## Problem

The night repaired at the same speed with and without unrelated history, except in one service. At half the night's damage,
with the machines on one thread each and no Raft, inventory took 2.4 s of CPU with no other history and 7.1 s under 8 million
other actions. That is linear, and the default night has 100 million.

A repaired order changes a few reservations. Each product's stock counter then differs from there on. The engine visited every
later guard on it, and to check one it walked over every add since the last. An eighth of the ordinary traffic is goods received.
[past-values.md](past-values.md) had accepted that cost on paper, as "its adds since the damage, once".

## Steps

| Design | Commit | Inventory's CPU under 8 million actions |
|---|---|---|
| Walk the adds | `2007ab2` | 7.1 s |
| Each live add notes the value that it found; add the drafts' differences to that | `93c3e53` | 4.9 s |
| Index each guard by its distance from flipping; visit only those within reach | `47b01ea` | 5.3 s, on a busier machine |
| Index replayed guards by their real distance too, not as "about to flip" | `7842973` | 4.7 s |
| Bound each counter by itself, not the whole row | `6767bd3` | 1.6 s |

One run each, on a shared machine whose noise is about 20%.

**Images on adds** were rejected at first because a repair makes later ones wrong. The way round is not to correct them. They stay a
consistent record of how things first ran, and a mark on the row says from when to when repairs have mixed into that. A second repair
of the same stretch of the same counter falls back to walking.

**Margins** use the index's masks, which can already skip postings: one bit for each power of two of a guard's distance from its
floor. The sum of the sizes of all changes to a counter bounds how far it has moved, in this repair and earlier ones.
Margins gained nothing at first, and we guessed wrong about why (the fourth row). Printing the cursors showed that the bound was shared by
the row, and a product's freight, which the bad tariff moves by millions of pence, put all its stock guards within reach.

We also considered summaries of blocks of adds, with the range of starting values for which all their guards hold. They are exact, but each
changed action opens its block, and the live path has to keep them.

## What it cost

A few bytes on each add, and one more index term for each guard.

The first version of margins broke progress, and the simulator caught it (seed 997399066701). Guards had left the row's own term, so their
cursor no longer stopped at the next set, and it followed live guards for as long as they came. It now ends at that set, or at the
clock. We first blamed the pacing of chains, and simplified that. It did not help, and was taken back.

## A second repair of the same counter

The mark only said that all notes before a repair were void. A study of 30 million actions found that a plan of 100 actions read about 800 records before the night's repair, and over a million after it.
By extrapolation that is 20 minutes for each of Tidewell's hot products.

| Option | |
|---|---|
| Keep only each repair's first and last step, and its total | Argued. A wrong tariff moves a counter all the way to the repair, so the walk stays as long |
| Keep a sample of the steps | Argued. The walk between two samples still grows with the history |
| Add all repairs' steps up in one function | Argued. A small repair would rewrite the night's pages |
| **One layer of steps for each switch** | Built. A note is out by the sum of the layers that switched after it was made |

Only live actions have notes, so a step needs a clock value and no position. That is about 5 bytes. The job that works out a row's repaired values also encodes its steps.
Up to 64 bytes lie in the mark, which is written anyway, so an ordinary counter costs no further write. Longer ones lie in pages, which expire with the actions that they correct.
A row keeps 1,024 layers. Notes that are older than those, or than a mark of release 0.6.0, still need the walk.

In `RepairedCountersTest`, a third repair of a counter with 4,500 ordinary adds made 16,676 and 33,409 reads of the store before, and makes under 500.

Not changed: a guard is indexed by its margin when it ran. After a repair that has moved a counter far, the next one visits every later guard within that distance.
