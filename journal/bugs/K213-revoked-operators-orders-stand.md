# A revoked operator's other orders stood, unlisted

**Found** by a reading of the manual and the journal, by a model. One had to search `repair list` for its revocations, reinstatements and patches.

**Cause and fix.** As for [its answers](N1217-revoked-operators-answers-stand.md), with the same test.
