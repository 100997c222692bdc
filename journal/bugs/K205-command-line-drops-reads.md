# K205: The command line saved writes without their citations

**Found** by a model that read the manual. A plain retry after `stale-receipt` saved the wrong value.

**Cause.** It forgot all reads at that refusal, and the oldest past 256.

**Fix.** A refused read stays until it is made again, and what does not fit is bundled.

**Test.** `ReadLogTest`.

**Cost.** An expired read, or a state folder that cannot be written, now stops a write too. That [broke daily jobs](N2261-daily-job-is-refused.md).
