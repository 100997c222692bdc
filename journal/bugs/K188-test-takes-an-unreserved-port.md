# K188: `PlantedFaultTest` takes ports that it has not reserved

- **Found by.** A model's reading of the tests.
- **State.** No fault. Its cluster takes the first run of ports that are free, below those that the system hands out, and the other tests' ports come from the system.
