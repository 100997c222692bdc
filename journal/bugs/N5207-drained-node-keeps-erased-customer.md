# N5207: A drained node kept an erased customer in its shared log

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** At `gone`, a spare node's `shared-log/` had her.
- **Cause.** Only a replica ended that log's last segment, and the node had none.
- **Fix.** A node that is left with no replica ends it.
- **Test.** The finder's script only.
