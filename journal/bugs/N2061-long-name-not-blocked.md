# N2061: A pooled name that needs over 255 characters as `hex:` was not blocked

- **Found by** an outside check of attached databases, by a model, as a lead.
- **Cause.** Its principal is cut, and the block compared whole names.
- **Fix.** A principal that was cut blocks every name that starts so.
- **Test.** `ApplicationTest.aNameThatIsTooLongForAPrincipalIsBlockedToo`.
