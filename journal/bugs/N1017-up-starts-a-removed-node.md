# N1017: `up` started a removed node, and a deployment then exited 1

- **Found by.** A model that followed the manual as a newcomer.
- **How it showed.** `deploy` happened to ask that node, which said that all the others were still fetching.
- **Cause.** Nobody polls a removed node, so it knows nothing of the others' progress.
- **Fix.** `up` leaves removed nodes out, and one that runs answers `unavailable` when it is asked for the nodes.
- **Test.** `NodeOrdersTest.aRemovedNodeSendsThoseWhoAskAboutNodesToAnother`.
