# N2092: A refusal of a deployment outlived its node

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** `node list` still showed it, since only another deployment cleared it.
- **Fix.** Removing the node clears it.
- **Test.** `NodeOrdersTest.aRefusalOfADeploymentGoesWithItsNode`.
