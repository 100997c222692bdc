# N2126: A rolled-back service could misroute writes, stop nodes, or run unlisted

- **Found by.** An outside check of the fixes, by a model.
- **Cause.** The fix of N1012 did too much. It slipped the service in before a later one, so a new disk with the operator's file numbered the partitions otherwise, and acknowledged writes in the wrong ones. It kept a placement that named a removed node. And it ran the service's code if a later jar had any.
- **Fix.** It is added only at the end, with no placement, and is always empty. No release had these.
- **Test.** `RolloutTest.aRolledBackServiceIsEmpty_namesNoNode_andIsNotSlippedInBeforeAnother`. Its script then still failed, since a node loads its services again from its copy of the jars: `norDoesItRunFromTheNodesCopyOfTheJars`.
