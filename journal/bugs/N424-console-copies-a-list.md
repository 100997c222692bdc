# The console's "Replace all" gave every action the example's whole list

**Found by** an outside check of the clients and connectors, by a model. One price was changed in one bill's lines, and two other bills lost their own second lines.

**Cause.** The editor had one box for a list, and sent all of it.

**Fix.** It sends what differs, by places in the list. A box for each item was dropped, since nobody could then add or remove one. A list whose length changes is still set whole, and the dialog says so.

**Test.** `ConsoleTest.anOrderHasJustWhatWasTypedForIt`.
