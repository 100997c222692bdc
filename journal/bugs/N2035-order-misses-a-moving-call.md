# N2035: An order about a drafted call is dropped while the call moves

Found by simulator seed 771302127, at 63cfa9c3.

**Cause.** A job that had begun before the order gave the call a new place. The order's sweep waited for that job, but not for the commit of its index entry, so nothing visited the new place.

**Fix.** A new call is visited again if an order names it when its draft is merged. With such a visit, the seed's call got its order.

**Test.** `CallOrderTest.alsoIfTheOrderComesWhileAJobGivesItThatPlace`.
