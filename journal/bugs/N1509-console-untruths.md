# N1509: The console lost a change, and told untruths

**Found** by an outside check of the console, by a model. A second change to one action dropped the first. A decision that needed two operators was called done.

**Cause.** The editor started from the recorded input, and its line replaced the earlier one. The other faults were texts and buttons that had not followed the API.

**Fix.** The editor shows the pending change, and an action's page says that it is on the list. A decision follows its repair until that is done or a plan. The dialogs say what a stop takes back and what goes to a decision. A group's editor sets each box that is typed into. The Money tab follows what is still to go, times are shown as times, on-call gets its own buttons, and an empty list in an outage says that it is unsure.

**Test.** `ConsoleTruthTest`, for the lost change, the list, the count of decisions and the two operators. The others have none.

**Later.** The dialog got a field for currencies that a plan does not show yet, as in an outage, and a plan's page says who has applied it. The test covers both. A question's count got its unit, *Reinstate* and *Take the decisions back* go once that is done, and cards scroll on a phone. Those have no test.

*Unblock* goes once nobody is blocked, which `ConsoleTest` checks. With more than four principals their one button stays.
