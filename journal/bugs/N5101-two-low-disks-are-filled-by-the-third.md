# N5101: When two disks run low, the third node fills them, and reads stop

- **Found by** an outside check of limits, by a model. Both ran down to 0 bytes, and only more disk ended it.
- **Cause.** A leader asks only its own disk, and `Balancer` moves the lead to the one node that will not refuse. Followers append whatever comes.
- **Fix.** A group goes by the fullest disk that its commits need. See [the account](../disks-at-their-limits.md).
- **Test.** `GroupRoomTest`. It replaces an expected failure that wanted the lead to stay on a full node, which this fix does not need.
