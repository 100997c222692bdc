# N2131: A repair needs many more turns while services take turns to be down

- **Found by.** A rerun of K41's script, which allows 120 s and now fails. Given longer, the repair ended rightly after 187 s and 12 turns, in one run on a busy machine.
- **Cause.** The script passes at 9c8dd124, before the seal of N2032. By reading, each of the seal's steps needs a turn of each service.
- **State.** Open, not tried, and with no test. The seal stays, since without it values were wrong.
