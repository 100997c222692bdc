# N2128: A deployment that a node had missed replaces later files

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A resumed node was given new jars by hand. The nodes that had been left out came back with an earlier deployment, and it restarted into that.
- **State.** Open, and not tried. Comparing times would let a stale file win on any node that was away, with none of N1007's guards.
- **Test.** `RolloutTest.filesThatReplacedOthersAfterADeploymentWin_thoughTheNodeHadNotHeardOfIt`, expected to fail.
