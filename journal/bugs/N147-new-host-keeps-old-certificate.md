# A node on a new host kept the certificate of its old one

Found by an outside check of the operator's tools, by a model. It ran and led, but no client could connect, and `status` called its groups leaderless.

**Cause.** `Certificates.issue` skipped any node that had a file. Links do not check the host, but clients do.

**Fix.** A certificate that does not name its node's host counts as missing, so `up` and `secrets create` issue a new one. A node does not start with such a certificate, and says why.

**Test.** `TlsTest.aNodeOnANewHostNeedsAndGetsANewCertificate`.
