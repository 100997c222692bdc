# A clock that was set back hid an outage

In seed 432147909804 a repair published nothing while a service was away, since the coordinator never called that service silent.

Silence is counted on a clock that stands still while the coordinator does not run, so a jump ahead counts as such a pause. A jump back was not made up for. After each swing the absent partition had thus last been heard further in the future, and the outage went unnoticed for as long as all jumps back together.

That clock now never goes back. Test: `SilenceAndClocksTest`.
