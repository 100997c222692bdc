# `replica resume --gone` started a group empty

- **Found by.** An outside check of the fixes, by a model, as a lead that it had no time for.
- **How it showed.** The cluster file drops the nodes that hold a group, and one of its new nodes is down. A resume that named that node, which had never held anything, started the group with no data.
  The same went for a group whose only survivors were empty.
- **Cause.** `--start-empty` was asked for only when every node had answered. With a named node, the best of the empty logs was chosen like any other.
- **Fix.** A resume is refused if the group is known to have run and nobody who answers has any of its log, unless the order says `--start-empty` (`startEmpty` in the API). The two options now go together.
  A first start beside a node that is down needs only `--gone`, as before.
- **Test.** `LostCopiesTest.namingAGoneNodeIsNotThatWord`.
