# Promises that the manual had dropped

The manual of c61fad5d made these promises, and that of 0.5.0 left them out. Each is in the manual again.

| Promise | Test |
|---|---|
| Plans are not starved | `TurnsTest.thePlanBecomesReady_andTheSmallRepairsAreNotStarvedInTurn` |
| An unfit input is refused | `AmendTest.whatCouldNotTakeEffectIsRefused` |
| A retry has `repeated` | `DecisionsTest.aRepeatedOrderSaysThatItHadBeenSavedAndAnotherThatNothingIsOpen` |
| A moved effect keeps its key and answer | `MovedEffectsTest.theSurvivorInheritsTheKeyAndTheResult` |
| A late report settles its decision | `LateNewsTest` |
| A plan sent with `more` cannot be applied early | `AmendTest.aPlanCannotBeAppliedUntilItsLastOrderHasCome` |
| A mismatched look-up fails | `OwnDeclarationTest` |
| A call runs the highest version that takes its input | `DeploymentTest.anOlderCallersInputRunsTheVersionThatTakesIt` |
| The console's token, sources, *All final* and lost answers | `ConsoleTest`, `ConsoleOrdersTest` |
| The feed has no plan, and cursors outlive leaders | `ChangeFeedTest` |
| A full disk serves reads, and recovers unaided | `MachineDriverTest.aFullDiskRefusesWritesUntilThereIsRoom_andServesReads` |
| Rotated keys are taken up | `ApiTest.aGrantEndsWithTheKeyOfTheTokenThatAskedForIt`, which does not time it |
| A malformed secret stops a start, and folders are closed | `SecretFilesTest`, `RecoveryTest` |
