# K125: A session silently stopped citing a value after 23 hours

**Found** by a model that read the journal.

**Cause.** An earlier value of a row was dropped when its receipt neared its end, so that a long loop could go on.

**Fix.** A write bundles the earlier values that are half that old, and a bundle's receipt lasts a new day. If one has expired all the same, the write is `stale-receipt` until its row is read again. A session that has overflowed stays `too-large`.

**Tests.** `CitationsTest` has the bounds on age and size. Python has `test_an_earlier_read_is_bundled_before_it_expires_or_else_stops_writes`. With the fix taken out, the two Java cases about age fail, and so does Python's without the bundling.

**Cost.** A session that rests for a day is refused once. One that never ends is asked about all its writes since a wrong read.

Two saves that are under way at once can still land in either order, as any concurrent requests may.
