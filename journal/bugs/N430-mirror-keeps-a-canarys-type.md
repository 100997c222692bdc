# The mirror kept the column type of a release that never became active

**Found by** an outside check of the clients and connectors, by a model. Unpick had 1.49, PostgreSQL had 1, and the mirror said that it was current.

**Cause.** A node describes its own jar. The mirror made a column from that, and later checked only its name.

**Fix.** It notes types too, changes a column whose field has another, and copies again. A running mirror asks for the schema when a field first comes in a row, since its release is active by then.

**Test.** `MirrorTest.aColumnFromAReleaseThatNeverBecameActiveGetsItsRightType`.

**Limit.** PostgreSQL refuses the change while a view uses the column. The mirror then stops, with that message.
