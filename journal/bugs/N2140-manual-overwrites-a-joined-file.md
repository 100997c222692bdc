# N2140: The manual's step overwrote a joined node's file

- **Found by** an outside check of the operator's tools, by a model. After "put the new file on every machine", the joined node did not start.
- **Cause.** Its file is made for it, which no page said.
- **Fix.** The manual and the refusal say to edit that one.
- **Test.** None, since only words changed. The finder's script still copies the file, and its control is the new step.
