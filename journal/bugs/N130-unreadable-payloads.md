# An acknowledged posting could never be read, and a payment could not be reversed

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** With a helper method, a null member or 300,000 characters in its payload, a posting was retried for an hour.

**Cause.** As for [calls](N93-unreadable-calls.md).

**Fix.** The same. A posting that is too long or has a bad key also fails its sender. A reversal reads its payload with the nulls that were left out.

**Test.** `OddValuesTest`.
