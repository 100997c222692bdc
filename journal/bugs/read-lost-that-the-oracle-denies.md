# A lost read that the oracle does not see

Open. `./unpick lab simulate --seeds 1 --seed 209704005492 --losses` fails `StateEqualsSerialReplay` with 32 errors. The first is `needless_decision`, for `1-1893456001218772`. It was the one failure in 100 seeds from 209704005453.

Partition 4 loses the end of its log while repair 1 is applying, and is away for 4 s. The action had looked up `s2.item.b` there. Repair 1 asks about it with `READ_LOST`: "that write is no longer before it". The oracle runs it again with no question, and gets the answer 3 where it had 1.

Whether the engine or the oracle is wrong is not known. The other 31 errors have not been read.
