# Calls with one name and key to two services drew the same ids

**Found.** An outside check of the engine, by a model. One action called `register` in two services, and both got one UUID.

**Cause.** The seed of a call had its parent, name, handler and key, and not its service.

**Fix.** A call's origin now names the partition that runs it, and the seed includes that. Stored origins have none, and keep their seed, so
no issued value changes.

**Test.** `CallOrderTest.callsWithOneNameToTwoServicesGetDifferentIds`.

**Cost, and what is left.** Two more bytes in the record of each call.
