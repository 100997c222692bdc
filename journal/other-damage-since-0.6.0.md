# Other shapes of damage had become slower

The engine's changes were first judged by the night alone. Five other scenarios were then timed beside 0.6.0: three runs each, in turns, on 32 quiet cores, with `--history 0 --no-references --warm-up 20`. All were right.

| `repair_s` | 44460707 | 2059eb32 | Live p99 during, ms |
|---|---|---|---|
| `app exchange` | 9.7, 8.0, 7.9 | 7.9, 8.7, 7.5 | 56 to 64; 45 to 60 |
| `app insurer` | 7.4, 6.8, 7.2 | 6.9, 8.6, 6.9 | 122 to 140; **176 to 198** |
| `fan-in` | 7.3, 6.5, 6.5 | **10.7, 10.7, 11.2** | 29 to 40; 29 to 39 |
| `look-ups` | 5.1, 4.9, 5.3 | **6.1, 6.6, 6.1** | 48 to 51; 49 to 57 |
| `queue` | 12.4, 9.9, 11.7 | **14.5, 14.4, 14.8** | 14 to 18; 18 to 24 |

In `app exchange`, `drained_s` fell from 42 to 45 to 27 to 31.

Two causes were found. One call of `Path.toString` in the lab's jar made it look as if it kept state, so that each handler ran twice, and four times in a replay ([cheaper merges](cheaper-merges.md)).
And drafting further ahead, which helped the night, scattered `fan-in`'s calls over all history ([one hot key](hot-keys.md)). So time more than the night before keeping a change.

## The night after those fixes

The same method. f09d0659 also has the [new pacers](tails-of-live-writes.md) and [reports by node](dealing-with-nodes.md).

| | 44460707 | f09d0659 |
|---|---|---|
| `repair_s` | 4.5, 4.4, 4.2 | 3.9, 3.9, 3.5 |
| Live p99 before, ms | 20, 18, 21 | 12, 13, 15 |
| Live p99 during, ms | 131, 149, 82 | 93, 76, 91 |
| `drained_s` | 11.4, 11.4, 10.8 | 9.3, 8.7, 8.7 |

Drafting keeps a steady 135,000 actions a second, and publishing takes 0.8 s. The p99 stays as high for two seconds after the repair.

## `arena` and `fan-in` after them

The same method. The host kept the cores waiting in the first run of each commit, and that of 44460707 ran out of time in `fan-in`. All that ended were right.

| | 44460707 | 9d58aa65 |
|---|---|---|
| `app arena`: `repair_s` | 91.8, 27.7, 27.7 | 31.7, 19.0, 15.7 |
| Its longest refusal, s | 77, 23, 21 | 22, 15, 10 |
| `fan-in`: `repair_s` | None, 6.1, 6.4 | 5.8, 6.8, 6.1 |

So `fan-in` is as quick as it was, and no quicker. `look-ups`, `queue` and `app insurer` were not timed again.
