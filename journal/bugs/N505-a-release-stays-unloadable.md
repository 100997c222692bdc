# One disk error made a kept release unloadable until a restart

- **Found by.** An outside check of the operator's tools, by a model, from reading.
- **How it showed.** If the disk was full while an old release was first unpacked, every later repair asked `handler-missing` about its actions.
- **Cause.** Every failure was remembered, as if the jars were at fault.
- **Fix.** After an error of the disk it is tried again, at most once a second.
- **Test.** `KeptCodeTest.aCopyThatTheDiskCouldNotUnpackIsTriedAgain`.
