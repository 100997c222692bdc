# N2018: The list of readers omitted a login that reads after `SET ROLE`

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Only inherited privileges were asked about.
- **Fix.** Members of any role that may read are listed.
- **Test.** `ApplicationTest.soAreThoseWhoMustSetARoleFirst`.
