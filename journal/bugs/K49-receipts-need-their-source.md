# After any repair, a write that cites an older receipt needs that receipt's source

**Found.** A known issue, which an outside check with 50 services, by a model, showed to hold even after an empty repair.

**Cause.** A partition drops a repair's notices when the repair is done. It then cannot tell whether an older receipt was overtaken, and has
to ask the source.

**Fix.** None, and none was tried. Remembering which tables each repair sent notices about would spare the other tables, but a new leader at
either end also makes a partition check again. The write is refused retryably, and nothing is lost.

**Test.** `OutagesTest.aReceiptFromBeforeAnEmptyRepairCanBeCitedWhileItsSourceIsDown`, which is expected to fail.
