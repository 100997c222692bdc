# N1605: One live request froze a partition during a repair

**Found** by an outside check of size and load, by a model. No write was saved for 60 s.

**Cause.** That of [N1607](N1607-wide-action-decoded-for-each-row.md), on the partition's own thread, in `Publisher.switchEarly`.

**Fix.** The same.

**Test.** That bug's test does not take this path, so only the script shows it.
