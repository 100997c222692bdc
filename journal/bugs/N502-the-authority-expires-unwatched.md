# Nothing watched the certificate authority's expiry

- **Found by.** A model, reading the fix for the nodes' own certificates.
- **How it showed.** After ten years, clients that check the authority's dates would fail with no warning, and `--renew` could not help.
- **Cause.** Only the node's certificate was looked at, and an authority was never signed again.
- **Fix.** `status` and the metric take the earlier of the two. A renewal that would outlast the authority signs it again with the same key, so no node has to restart.
- **Test.** `TlsTest.theAuthoritysExpiryIsAnnounced_andARenewalExtendsIt`.
