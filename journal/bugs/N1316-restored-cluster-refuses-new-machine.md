# N1316: after a restore, a replaced machine could not link

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It logged only that the peer had closed the connection.
- **Cause:** Links need the restore's name, which only a file in the restoring machine's secrets had.
- **Fix:** The greeting has that name, and an empty node asks its peers before it links (`PeerProbe`). One that starts while all of them are down goes on asking, and starts again once it knows.
- **Test:** `RestoreTest.aReplacedMachineLearnsOfTheRestoreFromItsPeers` and `alsoIfAllOfThemWereDownAtItsStart`, on real nodes.
