# K176: A node once hung at its first start

- **Found by.** A model's reading of the journal.
- **State.** Not repeated, so it has no test. No stacks were kept. `CarrierWatch` mends one possible cause. The checks of founding, joining and deploying for 0.6.0 met no such hang.
