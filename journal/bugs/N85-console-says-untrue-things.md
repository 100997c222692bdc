# The console and the listings said untrue things, and lost some orders

Found by an outside check of the console, by a model, in Chromium beside the command line. `ConsoleOrdersTest` shows
them in a browser. It poses as the node for a repair that is stopping, a patch's range, and a note beside changed values.

| How it showed | Cause | Fix |
|---|---|---|
| A stopped repair listed its withheld effects as `re-executed` | Every open listing took its status from whether anything stood at the receiver | A listing that a later repair overtook before anything went out is `undone`, with a note. The counts of a stopped repair are called its plan |
| A plan's tabs froze, and the Decisions page never updated | Each was loaded once for each state of the repair | The inbox polls, unless something in it is selected. The other tabs say when the plan has moved on. A link to the open page loads it again |
| Confirming "undoes 12 actions" applied 19 | An approval named only the plan | It carries `ordersSeen`, and the coordinator refuses it if decisions or amendments have come since |
| Amendments from a file vanished, and the list outlived Sign out | Only typing stored the list, under one key for everybody | A file is added to the stored list, which is its principal's own and ends with Sign out |
| One action twice in an order lost a line | Only the command line checked | `Amending` refuses the order |
| "All final" on a repair that is stopping | The label went by `doneMicros` | It goes by the state too |
| A question hid the values that had changed | The note took the place of the difference | Both are shown |
| A decision failed unseen | Its message went into a dialog that had been closed | The dialog comes back, and sending clears the last "Decided" |
| Taking decisions back hid what stands, and offered itself again | The page did not know such a repair | It has its own title and warning, and no such button. No test shows the warning |
| Untrue or missing words on Reinstate, Discard, Stop, a cascade, a limit and a patch | Fixed texts | They follow the repair |

**Costs, and what is left.** An open inbox lists the groups every 3 s. Listings that were closed before this keep their status.
A plan still follows live traffic after it was read, within its limit on outside effects. Redrawing every tab whenever a count moves was dropped at the design stage: under
traffic nobody could read one.
