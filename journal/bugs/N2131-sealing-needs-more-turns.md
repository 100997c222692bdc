# N2131: A repair needs many more turns while services take turns to be down

- **Found by.** A rerun of K41's script, which allows 120 s and failed. Given longer, the repair ended rightly after 187 s and 12 turns, in one run on a busy machine.
- **Cause.** Each step of [the seal](N2032-live-work-and-a-third-value.md) waited for the frontier, which moves only in every other turn while the two owe each other messages. It had to pass the end of the last outage, and then every draft. Turns were counted by its moves too.
- **Fix.** At rest under a seal, all that has run is final, so the commit point moves the frontier to the present. The seal waits only for the approval to be passed. A turn ends when those who were away are back.
- **Measured.** The script took 9 turns without the last change, in two runs, and 7 turns and 90 s with it, in one. Release 0.5.0 took 5. We did not trace the other two. The seal must reach both services, and come back.
- **Tests.** `OutagesTest.thatTakesFewTurns`, which failed before, and `FenceWidthTest.turnsCountThoughTheFrontierStandsStill`, which was written afterwards.
