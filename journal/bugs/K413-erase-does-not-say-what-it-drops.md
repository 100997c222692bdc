# K413: `erase` did not say which refunds it drops, or how much

- **Found by** a model that followed the manual as a newcomer.
- **How it showed.** One worker stayed overpaid by GBP 5,937.
- **Cause.** The warning named only repairs.
- **Fix.** See [N4308](N4308-erase-is-silent-about-queued-refunds.md).
- **Test.** The same.
