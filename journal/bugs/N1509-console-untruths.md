# N1509: The console lost a change, and told untruths

**Found** by an outside check of the console, by a model. A second change to one action dropped the first. A decision that needed two operators was called done.

**Cause.** The editor started from the recorded input, and its line replaced the earlier one. The other faults were texts and buttons that had not followed the API.

**Fix.** The editor shows the pending change, and an action's page says that it is on the list. A decision follows its repair until that is done or a plan. The dialogs say what a stop takes back and what goes to a decision. A group's editor sets each box that is typed into. The Money tab follows what is still to go, times are shown as times, on-call gets its own buttons, and an empty list in an outage says that it is unsure.

**Test.** `ConsoleTruthTest`, for the lost change, the list, the count of decisions and the two operators. The others have none.

**Not done.** In an outage the dialog has no field for money. Only the Record tab says who has approved. Buttons stay after their orders are done, a question's count has no unit, and the Cluster tab is too wide for a phone.
