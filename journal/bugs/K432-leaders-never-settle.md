# K432: Leaders never settle, and one machine gets all its fellows' groups

- **Found by** a model that measured the peak season on 24 machines. 375 leaders moved in a repair with no fault, and after a zone's loss two machines led 250 groups each.
- **Cause.** A slow node gave up all its leaders, and got them back whenever it looked well. Nothing counted a node's leaders.
- **Fix.** Nodes say what they can carry, remember their relapses, and level their leaders. See [the account](../leaders-settle.md).
- **Test.** `LeadersSettleTest` and `PacesTest`.
