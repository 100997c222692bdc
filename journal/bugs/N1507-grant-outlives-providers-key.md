# N1507: A grant outlived the provider's retired key

**Found** by an outside check of sign-on, by a model. The token got 401, and its grant went on writing.

**Cause.** A grant was tied only to the cluster's key.

**Fix.** It carries the thumbprint of the provider's key, as do its own grants, and each use checks that. A key's id would not do, since it can be missing or used again.

**Test.** `WhoIsWhoTest.grantsEndWithTheProvidersKey`.

**Cost.** A node that restarts while the provider is down cannot check those grants. Grants from 0.5.0 have no thumbprint, and end only with the cluster's key.
