# K454: A write with no idempotency key waited 3 s for a silent node

- **Found by** a reading of [the journal](../failures-by-node.md#a-silent-node), by a model.
- **Cause.** It could not be sent to the next leader, since the silent one might have saved it. So it waited for the connection to close, and its outcome was then unknown.
- **Fix.** A node gives a dated key of its own to each write that it forwards without one. Such an action stores 48 more characters. On real nodes, such a write to a paused leader was saved after 0.5 s. A write at its leader's own node is as before.
- **Test.** `RouterTest.oneWithoutAKeyIsGivenOne_soBothLeadersTakeItForTheSameWrite`, seen to fail. It replaces `oneWithoutAKeyIsNotRepeated`, and still demands that no write can be saved twice.
