# An amendment of one member dropped a write's citations

**Found by** an outside check of the core, by a model.

**How it showed.** A clerk wrote a voucher of 9,000 from a spoilt price, and an operator amended a typo in its text. When the agent was revoked, the voucher was neither listed nor asked about.

**Cause.** Any order that changed an input counted as vouching for what its author had read. The oracle said the same.

**Fix.** Only an answer does. An amendment of an action that awaits `cited-read-changed`, in history or in the plan that it joins, is stored as the answer that it is. Any other leaves the citations.

**Earlier releases** stored both alike. Where one has published an amendment without the citations, they stay dropped, so a settled question is not asked again. The oracle takes the record's word for that, only for those releases' actions.

**Not chosen.** A third value in the verdict, since the coordinator's records are [frozen](../format-changes.md). And vouching for what is wrong when the amendment publishes: a revocation may come between the order and that.

**Cost.** Like `replace`, an amendment that answers that question no longer overrules an `undo` that is published before it. A write that was undone for its citation, and that an amendment brings back, is asked about again.

**Test.** `AmendedCitationsTest`, of which two were seen to fail.
