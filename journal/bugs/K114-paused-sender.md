# K114: A paused node finishes a mail after `leave`

- **Found by.** A reading of the journal, by a model.
- **How it showed.** See [N131](N131-mail-after-leave.md), which also shows that no sender can prevent it.
- **Cause.** A pause can fall after any check.
- **Fix.** The question now says that a paused node may yet send it, and to stop any silent one first. Refusing the answer until that node is back would never end for a dead one. A declaration that it is stopped would be the same word of the same person, and neither covers a dot that TCP delivers late.
- **Why no wait is safe.** A sender can be killed just after it has written the dot, which its kernel or a relay then delivers at any later time. So neither its return nor its death shows that the mail cannot still arrive. The refusal was argued, and not built.
- **Test.** `SmtpConnectorTest.aMailIsNotFinishedIfItsSenderLosesTheLeadJustAfterItsLastCheck`, expected to fail.
