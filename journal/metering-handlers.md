# Stopping a handler that never returns

A partition runs its handlers on one thread. One endless loop would stop that partition, and since calls are durable it
would stop each new leader too. A repair adds a second way in: a handler that ended on the recorded values can loop on
the corrected ones.

| Option | Why not, or why |
|---|---|
| A watchdog that interrupts | A busy loop ignores it, and `Thread.stop` is gone. Not built. |
| A thread for each run, abandoned on a timeout | It leaks a spinning core each time. The outcome depends on load, so a long pause would park a good action. Not built. |
| Counting steps in rewritten bytecode | The same input stops at the same step everywhere. Chosen. |

A step is a method entry, a backward jump or a catch. It costs 3 to 5 ns (a loop of 100 million steps on a busy 32-core
machine), so a runaway handler holds its thread for about 10 ms. Loading and rewriting Tidewell's jar takes about 240 ms.
The count lives in a `ThreadLocal`. Keeping it in a local variable would be quicker, but at this price it was not built.

What the first design missed:

- **A catch block can swallow the stop.** Throwing at the start of the block is wrong too, because javac's `finally`
  ranges cover their own first instruction and the throw would be caught for ever. Each catch now goes through a gate
  placed after the method's code, outside every range.
- **The gate broke `synchronized`.** It left the method without unlocking, and the JVM replaced the stop with an
  `IllegalMonitorStateException`. A test found it. The block that only unlocks and rethrows has no gate.
- **Class initializers.** The first handler to touch a class would pay for it and its replay would not, and running out
  there would ruin the class for good. They get a budget of their own.
- **Steps do not bound memory.** Two million turns of `list.add(new byte[100_000])` fill any heap. Every 64 steps the
  thread's allocation counter is read, and 128 MB stops the handler. That limit is not exactly repeatable, since the JIT
  removes some allocations. Near it, a replay may throw where the first run did not, which goes to a person.
- **A trusted handler can hang on a user's text.** `\s+$` is quadratic on a run of blanks, and an input may have 256,000.
  Heartbeats go on meanwhile, so no other replica takes over. Calls to the regular expression methods now go to
  stand-ins whose text charges a step for 16 reads, and sleeping throws.

## Waiting

A handler that waits spends no steps, and held its partition for ever.

| Option | Why not, or why |
|---|---|
| Interrupt the partition's thread when it is late | A socket, `lock` and `join` ignore it. And an interrupt that lands in the engine closes the store's files. Not built. |
| Run handlers on another thread, and abandon that | Two wake-ups an action, and the abandoned thread could wake up inside the engine. Not built. |
| Refuse every call that can wait | Loggers and caches take locks that are nearly always free. Chosen only for sockets and processes. |
| Set an alarm around each call that can wait | Chosen. Ordinary handlers make no such call, and pay nothing. |

Such a call is found when its class is loaded: it declares `InterruptedException`, or has a twin that does. The second that
a handler may wait is the one limit that depends on timing, but so does whatever it waits for. The alarm first measured
elapsed time, so a pause of the process could fail a handler that was only taking a logger's free lock, and a call would
have been recorded as failed. It now counts the looks, 20 ms apart, at which the thread is waiting.

That leaves `synchronized` deadlocks, files, reflection and long computation inside one JDK method. If a replica's thread
is seen in a service's code three times without finishing a turn, the replica hands over from another thread. Ending the process
would free the thread, but would take its other partitions along, and then the next leader's.
