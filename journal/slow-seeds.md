# Two seeds that were right, but slow

Both stood after [the checks of 0.6.0](checks-of-0.6.0.md). A failing seed said only where it had stopped, so we first built `lab simulate --trace`.

## 711723413083: predictions switched the pacing off

The trace showed 71,419 handler steps in a tenth of a second, all in one partition, while its low mark gained 0.9 s.

Our first guess was that the run-ahead window did not narrow. It had: it was at its least, eight positions. But it had seen only 907 of the visits. The other 102,395 lay below the point that a scout had predicted up to.
Such visits were neither bounded nor counted, since a prediction is seldom wrong. Here none was. But the scout foresees only its own chain, and two hot keys fed each other in the same stretch, so each message undid all the run-ahead.

| Option | Verdict |
|---|---|
| Count predicted visits in the one window | Not tried. Their first pass repeats what was drafted before the scout, so a sound scout would narrow it |
| **Watch them in a second window, and end the exemption once that narrows** | The stretch takes about 20,000 steps. It had passed 140,000 when the bound stopped it. The guesses stay |

## 603456003818: a replay that is no quicker than the traffic

It is not fixed. One partition has all the work, under endless traffic and slow links, and a dozen repairs wait their turns. The trace shows its low mark a steady 14 s behind the clock for ten seconds:
the replay covers one second of history in one second. Each repair must replay what arrived during the earlier ones, so they take 1.4, 13 and over 35 s. Wide fences hold the traffic back, and each does end.

The bound is the speed of one key's replay, which also [refuses writes to a hot row](bugs/K46-rejections-wait.md). We did not find out which wait in that seed sets the speed.

## 147: checks that read everything after each commit

This seed of the quick run took nine minutes. It is another whose replay is hardly quicker than its endless traffic, so it has thousands of outside effects. Any change to the engine moves that to other seeds.
But 85% of the time was the checks': `LimitsHold` and `StatusesOnlyMoveForward` read every listed effect after every commit, and at the end `ProviderCheck` parsed each question for each payload.
They now look at the entries that a commit has changed, and find questions by their words. Listings of over 128 effects are still read whole now and then. The seed takes about 30 s on a busy machine.

## 500042984071: a redo that is a chain of look-ups

It is the same bound. The trace shows both partitions a steady 5 to 6 s behind, under wide fences, with the frontier gaining about as fast as the clock. So the redo would have ended.
What stopped the seed was its allowance of handler steps: the window was at its least, and each hop redid all of it. With a least window of 4 in place of 8, the seed passes on the commit where it failed.
That is one run, and any change of timing also makes it pass, so it is weak evidence. The replay is no quicker for it.

## 222998726231: a chain of added calls

It still fails `WorkIsLinear`. Of the 171 KB that its 32 calls add to the log, the queue, the blocks and the listing have about 30 each, and the postings, the packets and the segments 14 to 21.
All of those hold the calls' positions, which grow with depth. No one of them is enough to pass, so it needs a shorter form of position. That was not built.

Seed 432147913714 fails for the same reason. Its longer history has 528 added calls, whose positions have up to 325 units, and the short one has none. Its operations for each unit of the closure grow 1.7 times, which passes, and its log bytes 4.1 times. The postings, the listing, the queue and the blocks have three quarters of those.
