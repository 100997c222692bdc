# K318: the upgrade check could pass with nothing in flight

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** By reading only. One run also broke on a `keep` without `--seen`.
- **Cause:** It took a finished repair for a half-published one, and lacked several kinds of order.
- **Fix:** It now fails if that repair was done. It also gives a discard, a decision on a plan and an amendment with input.
- **Open:** Its stop may still come too late, and it does not wait for open compensations.
