# Certificates expired unannounced, and a restart could not take up new ones

Found by an outside check of the operator's tools, by a model. All expire together. Then no client could connect, no message said why, and `restart` needs a connection.

**Cause.** Nothing looked at the date, and nodes read their certificates only at start.

**Fix.** The API and the links follow the files (`OwnCertificate`), and take a new pair once its key fits its certificate. `status`, the console, a metric and an alert give 30 days' notice. The Java client names an expired or untrusted certificate.

**Test.** `TlsTest.anExpiryIsAnnouncedAndNamed_andRenewalNeedsNoRestart` and `nodesWithExpiredCertificatesLinkOnceThoseAreRenewed`.

**Costs, and what was dropped.** Letting `restart` go on without a connection was dropped at the design stage: a renewed node cannot link to peers whose certificates have expired, so all would have to stop at once. A node with TLS reads two small files each second, and for each new link. The authority's own ten years are not watched.
