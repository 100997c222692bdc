# K205: The command line saved writes without their citations

**Found** by a model that read the manual. A plain retry after `stale-receipt` saved the wrong value.

**Cause.** It forgot all reads at that refusal, and the oldest past 256.

**Fix.** A refused read stays until it is made again, and what does not fit is bundled.

**Test.** `ReadLogTest`.

**Not done.** Reads still lapse in silence after 23 hours, and an unwritable state folder gives only a warning.
