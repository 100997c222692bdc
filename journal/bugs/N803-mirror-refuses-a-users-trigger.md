# A user's trigger had rows refused for good, and a rule ended the mirror

**Found by** an outside check of the fixes, by a model.

**Cause.** The fix for [N421](N421-cascade-takes-mirrored-rows.md) counted all updates of a table with any cascading key, even one that could never fire. And PostgreSQL takes no table with a rule inside `with`.

**Fix.** Updates count only where one of the statement's own tables can set that key off. A table with a rule has its deletions first, by themselves, under the same check.

**Test.** That of [N802](N802-mirror-ends-on-a-users-default.md).

**Limit.** A row whose own change can cascade to a table, and whose trigger updates that same table, is still refused and named.
