# The limits of the quicker system

## The questions for many machines

One machine of 32 cores can carry neither 2,000 partitions at 100,000 writes a second, nor a real restart of a node with 250 replicas beside 23 others.

1. **Do the repair and its corrections end through a rolling restart of the whole peak season?** In 0.7.0 no search of open decisions ended in ten minutes there (K431). Searches are now stored, and no run at that size has had a restart.
2. **What breaks at twice the peak rate, and does it recover by itself?** The machines are half busy at 100,000 writes a second, so this fills them before the repair begins.
3. **What breaks at 10,000 partitions,** which the design must reach? The coordinator's work has only been counted at that size.

All three take the peak season's 24 machines and four senders. The histories are loaded first, on three machines, which also check the runs after the others are given back.
