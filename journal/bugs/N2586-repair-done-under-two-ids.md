# N2586: `repair.done` came under two ids

- **Found by** an outside check of webhooks, by a model, as a lead with no script.
- **Not reproduced as a fault.** By reading, there are two ways. A repair that is done can need another approval, and is then done again. And a resume can take the cursor back, as a restore does.
- **Change.** None in the code: a receiver that was told of `repair.needs_approval` needs the second `repair.done`, and would drop it under the first id. The manual named neither way, and now does.
- **Test.** `EventFinderTest.aRepairThatWaitsAfterItsEndIsToldOf` now also checks that it comes just once for that approval.
