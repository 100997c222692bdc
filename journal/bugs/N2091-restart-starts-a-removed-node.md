# N2091: `restart` started a removed node

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** Only `up` left it out.
- **Fix.** Both use `LocalCluster.members`.
- **Test.** `NodeOrdersTest.aRemovedNodeSendsThoseWhoAskAboutNodesToAnother` checks that list, but not the command.
