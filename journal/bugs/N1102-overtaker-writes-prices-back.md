# N1102: An overtaker writes revoked prices back

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A switch wrote back its job's copy of the row.

**Fix.** It now changes the row as it is.

**Test.** There is no test of its own.
