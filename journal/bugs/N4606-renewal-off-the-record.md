# N4606: A renewal made an operator, and the audit trail had no sign-on

- **Found by** an outside check of sign-on, by a model. A person signed on as staff, was promoted at the provider, and erased a key with a renewed token.
- **Cause.** A renewal took the role anew, and noted nothing. An operator's own entry also gave an end that renewals passed without limit.
- **Fix.** The sealed renewal remembers the role and the end that the trail last gave. A renewal with another role or a later end is noted like a sign-on, before its token is given out.
  An entry for every renewal was rejected. With tokens of under ten minutes each command renews, and 1,024 waiting notes make a node refuse the orders that would bring a halted coordinator back. So an entry covers at least an hour.
- **Also.** A revoked operator's faulty order about nodes or upgrades was answered with the fault, such as a path. The revocation is now checked first, and such refusals are stored only while there are under 100, so that they cannot push out others' answers.
- **Test.** `WhoIsWhoTest.aRenewalThatMakesAnOperatorIsAudited_andOneEntryCoversTheNextHour` and `aRevokedOperatorsFaultyOrderTellsNothingAboutTheNodes`.
