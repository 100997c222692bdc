# N2062: A key whose type is a domain over an enum refused every undo

- **Found by** an outside check of attached databases, by a model, as a lead.
- **Cause.** PostgreSQL finds no `=` for it.
- **Fix.** Such a key is compared as its enum.
- **Test.** `ValuesTest.aKeyMayBeOfADomainOverAnEnum`.
- **Cost and limits.** The check of a foreign key of such a type, and a domain over such a domain, were not mended.
