# The checks before 0.6.0

All ran on one busy machine, while fixes were still being made. None but CI ran on the release's last commit.

| Check | Commit | Result |
|---|---|---|
| The 390 scripts of earlier bugs | c6269269 | 13 failed. One was [N2145](bugs/N2145-mount-in-the-middle-of-a-round.md), and six [passed with less load](bugs/K184-chance-failures-in-ci.md). Those of N14, N1101, N1221, N1516, K42 and K204 demand what this release refuses or delays |
| Fresh seeds | c6269269; 1456d4d5; e3e8580e; 0161afde | 16 of 7,800 failed; 3 of 3,600; 6 of 4,400; none of 500 |
| `lab faults --rate 500 --scale 0.02`, with `--replicas 5`, `--healing` or `--backup` | c6269269, 0161afde | Right |
| The same with `--restores` | c6269269; 0161afde | [No verdict](bugs/N2146-restore-run-gives-no-verdict.md); **wrong**, as below |
| The upgrade from 63cfa9c3 | c6269269 | Right |
| Those from 54952cf, c61fad5d and eb0069d9 | With K311's fix | Right |
| An outside check of clients' and receivers' records, by a model | 0161afde | Right. It leaves out the client libraries, attached databases, the backup and most of security |

## Failures that stand

| Run | What is known |
|---|---|
| `--restores`, seed 203766558661626 | One correction of a mail was still "waiting to see whether an open decision concerns it". When that cluster was started again, it waited for open decisions, which is allowed. We did not find out whether its review was stuck, or the run had stopped too soon |
| Seed 708854291338, at e3e8580e | `why` says that earlier steps have expired, where a resume has lost them |
| Seed 711723413083, at e3e8580e | One repair drafts the actions on a hot row up to 233 times each. With the bound lifted it ends after 1.4 times the steps allowed, and is right |
| Seed 603456003818, at c6269269 | It outlasts the simulator's patience. With ten times that, it ends and is right |
