# The leader was invisible when the kept node died

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** New nodes answered nothing, and a resume wiped a working group.
- **Cause.** Surveys and routing knew only the placement, whose live nodes were blank.
- **Fix.** Surveys ask everybody when they find no leader. A newcomer looks for the leader once a second, and passes it on as a hint.
- **Test.** `MoveSimulationTest.aNewcomerFindsTheLeaderAlthoughNoNodeOfThePlacementKnowsIt`, `LostCopiesTest.aGroupThatIsPlacedOnBlankNodesAloneIsFoundAndMoved`.
