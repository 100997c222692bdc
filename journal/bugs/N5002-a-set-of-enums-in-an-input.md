# A `Set` of an enum in an input made a repair rebook parcels

**Found by** an outside check of the core, by a model.

**How it showed.** After a restart, a repair of ten costs also changed ten labels, and voided and made ten bookings again. Nobody was asked.

**Cause.** Unpick decoded the member as a `HashSet`, and enums hash by identity. The jar itself named no hash table, so the record was not checked ([N5004](N5004-a-hash-changes-a-replay-unasked.md)).

**Fix.** A set whose items may hash by identity keeps the order of its JSON (`SetOrder`). An action of an earlier release that rested on the other order is asked about, since that order was never stored.

**Not chosen.** That order for every set. A `Set<String>` has a steady order today, which recorded runs have seen, so each of those would be asked about.

**Test.** `SetOrderTest`, seen to fail.
