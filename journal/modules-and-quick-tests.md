# The engine's modules, and tests that run side by side

**Problem.** `core` had 70,700 lines in one module. Nothing but a test of cycles kept the coordinator from a partition's insides, and testing one line meant Error Prone on 541 files.
`.ci/run` took 17 to 32 minutes, since a Maven module waits for the tests of those that it uses, and the demo, the fault run and the tutorials came after all of them.

## The cut

A review proposed six modules, and had checked them on the graph of classes. Subpackages were the other option, but would have made most classes public.

Eleven imports pointed the wrong way. One was unused. The others were a constant, a refusal's text, a regular expression, and methods that a record had only for one caller: each moved to its user or to `model`.
25 classes that both sides use went to packages of their own, so that no package is in two modules, where its private members would have been open to both. That made 19 members public.

## The tests

| Option | Verdict |
|---|---|
| `mvn -T` with more threads | `node`, `verify`, `lab` and `cli` still test in turn |
| A Maven extension that starts a module before the tests of those that it uses | Not tried. Every user's build would download it, and the linters would stay ahead of the tests |
| One pool of JUnit processes, without Maven | Not tried. It balances best, but is a second way to run tests |
| **Build once without the linters. Then one Maven for each slow package, and one for the linters** | Chosen. The last suite is every class that the others leave out, so none can be lost |

On 32 cores that other builds were using too, one run each: building without the linters took 30 s, and with them 245 s and 28 minutes of CPU. All 4,420 tests and the linters, side by side, took 440 s after the build.
