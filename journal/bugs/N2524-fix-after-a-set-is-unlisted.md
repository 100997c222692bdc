# N2524: A fix by hand was not listed after a set that had stood in for an insert

- **Found by** the simulator: seed 957595718435, at c6269269.
- **How it showed.** One repair turned a set into an insert. A later one made it a set again, of another value, and did not list the add that followed.
- **Cause.** A set adds 0, and an insert its count. So `FixSearch` saw an add that only gets its recorded amount back, and searched from too late.
- **Fix.** A set of another value than the recorded one makes the counter wrong from there.
- **Test.** `FixByHandTest.aSetThatHadStoodInForAnInsertIsNoAddThatComesBack`, which failed before.
