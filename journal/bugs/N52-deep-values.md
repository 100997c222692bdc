# A deeply nested value could not be read back

**Found by** an outside check of leads, by a model.

**How it showed.** A payload 35 deep stopped its partition. A legal input 30 deep broke the listings, which put it a few levels down.

**Cause.** As for [long numbers](N51-long-numbers.md): the limit of the door was applied to everything that was read.

**Fix.** The same. Readers inside, and the Java client, take 1,100 levels, since earlier releases could write 1,000.

**Test.** `OddValuesTest` and `ValuesAtTheLimitsTest`.
