# A handler's stack, heap and outside state

A replay is right only if a handler's outcome follows from its input and its reads. In 0.3.0 it could also follow from the stack, the heap, the clock and static fields.

## Errors

A recursive handler overflowed its stack inside `Shelf.get`, after the slot was cached and before it was filled. The executor took the error for the
handler's, the machine went on, and the row read as absent. Reordering `Shelf.get` mends that one place. But any line of the engine can be where the stack ends, so:

- An `Error` that comes from the source goes to the host, which reopens the replica. So does an `OutOfMemoryError`, unless the heap had room for all that the handler may allocate.
- That alone would make a deep call stop every leader in turn. So metered code counts its depth, and stops at 20,000 on threads with 64 MB of stack.
  A regular expression recurses inside the JDK, so its frames are counted every 8,192 reads.
- What the engine allocates for a handler no longer counts against its 128 MB. That depended on what was cached, so a replay could fail where the first run had not.

| Option | Why not |
|---|---|
| Run again on a larger stack after an overflow | The overflow may already have cut the engine short. Not built. |
| Probe the stack before each read | It makes the engine safe, but where a handler fails would still depend on the compiler. Not built. |
| A depth that fits in the usual 1 MB | About 1,000 with streams in between, which would fail handlers that work today. Not built. |

Each method now finds its thread's fuel once, in a field of the thread, and keeps it in a local. Before, each step looked it up in a `ThreadLocal`.

## Clocks and statics

| Option | Why not, or why |
|---|---|
| Refuse the jar | Libraries read clocks and keep caches for reasons that never reach a result, and one bad handler would keep all the others from loading. Not built. |
| Refuse each write to a static | It misses `AtomicLong`, maps and captured objects, and fails lazy initialisation. Not built. |
| Give the clock the action's time | Random sources would become predictable, and it does nothing for statics. Not built. |
| Move the clock ahead for a second run | A bundled logger would roll and delete its files. Not built. |
| Run every handler twice | It doubles the handlers' share of every repair. Not built. |
| **Refuse clocks in the service's own code, and run twice where a jar could keep state** | A cache and a counter look alike in bytecode, and differ in behaviour. Chosen. |

A jar counts as free of state only while everything in its static fields and lambdas is final all the way down, and no loaded class refers to anything that varies.
Two runs in a row cannot see what is fixed for a process, so a repair also runs such a jar's handler on its record.

Left open: a coin in a library agrees with itself half the time. A cache of reads that is filled by an attempt which then waits for a look-up is not seen by either run.
The order of a `HashMap` with enum keys differs between processes, and is not checked.

## Why the checks missed these

The simulator's and the fault runs' handlers are shallow and pure, and the test kit's determinism check runs only in tests that an author writes. The one test of a stack
overflow ran a handler with no context, so the engine was never on the stack. `ExecutorTest` and `ShelfTest` now throw errors inside the engine. `JarHandlerTest` loads a
jar for each honest and each dishonest way to keep state, and finds the exact depth at which a recursion that reads at every level fails.
