# The mirror refused a reordering of over 1,024 rows for good

**Found by** an outside check of the clients and connectors, by a model. A repair put 6,000 ranks back under a unique constraint. The mirror kept the revoked ones, and said that it was not current.

**Cause.** Only 1,024 refused rows were tried together, and they needed values that the others held. One row that was refused for good spoilt that try too.

**Fix.** Up to 16 MiB of them are tried as one, and failing that, those with the same reason. Such tries take at most a twentieth of the mirror's time.

**Tests.** `MirrorTest.overAThousandRowsThatPassTheirUniqueValuesRoundArrive`, `soDoTheyBesideARowThatIsRefusedForGood`.
