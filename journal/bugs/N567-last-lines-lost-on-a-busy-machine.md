# A node on a busy machine exited without its last lines

- **Found by.** A model, when `LogsTest` failed in one of three runs on an overloaded machine.
- **How it showed.** The process wrote none of its four lines. The reason for a halt would be lost in the same way.
- **Cause.** Since the fix of [N302](N302-a-hung-log-stops-the-event-loop.md), an exit waited one second for the thread that writes the log. That thread loads the JSON library for its first line, which is the likely delay.
- **Fix.** An exit waits up to 8 s, which is inside the limit on a halt.
- **Test.** `LogsTest.theLastLinesAreWrittenBeforeTheProcessEnds`, whose output now takes 1.2 s for its first line. It failed before the fix.
- **Costs.** A node whose output is blocked takes 7 s longer to exit.
