# N4206: Nodes that were paused at the switch stayed behind for 65 s

- **Found by** an outside check of upgrades, by a model. Two of five were paused for 8 s, one with a payment under way, and no sale was served for over a minute.
- **Cause.** A leaving node waited for its outcome to be committed, by a leader that had switched and could no longer link.
- **Fix.** The wait ends once a peer answers over HTTP as the new build, and not over the link. That outcome is then unknown, as after a crash. The earlier release does the waiting, so 0.7.0 still has this.
- **Test.** `DepartureTest`.
