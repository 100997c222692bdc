# N2228: A revoked operator's `send` or `stop` counted again after `unblock`

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** One operator alone sent EUR 9,000.
- **Cause.** Only who was blocked at that moment was left out.
- **Fix.** A revocation drops its principals' first words. A stop counts only if it came after its author's last revocation.
- **Test.** `WhatApproversSawTest.aRevokedOperatorsWordStaysVoidWhenItIsUnblocked`, `aRevokedOperatorsStopStaysVoidWhenItIsUnblocked`.
