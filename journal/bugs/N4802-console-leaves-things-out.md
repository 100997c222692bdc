# N4802, N4805 to N4807: The console left things out

**Found by** an outside check of the console, by a model, in Chromium.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N4802 | *Answer this* on a plan led to a page without its list of fixes by hand | The cluster's list of questions has none of a plan's | The plan's own tab shows them, and the button leads there |
| N4805 | An edit that a decision had undone read "It comes out the same" | The status was the later repair's, and the difference this one's | It names the repair that settled it, with that one's difference |
| N4806 | Staff who followed an action's name were refused | It was a link for everybody | It is one only for those who may inspect |

Of the smaller ones (N4807), these are mended, with no test of their own: a late *Discard* advised a stop that was not offered, a repair with no actions showed "…" outside effects, "5 had no row" of 2 keys, erased values were drawn as JSON and offered *Change its input*, a label's revocation had no node in the graph, and warnings were pale.

**Open.** The Apply dialog once said to allow 77 outside effects and filled in 48, which was not reproduced.

**Tests.** Both in `ConsoleQuestionsTest`.
