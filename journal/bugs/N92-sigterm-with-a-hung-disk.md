# SIGTERM did not end a node whose disk hung

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** It logged that it was exiting, and stayed.
- **Cause.** RocksDB's exit handler waits for its threads, and `Runtime.halt` runs it too.
- **Fix.** A stop or a halt first sets the kernel's alarm, which ends the process.
- **Test.** `StoppingTest.theProcessEndsAlthoughANativeExitHandlerHangs`.
- **Costs and what failed.** Calling `_exit` would skip the JVM's own work at exit, such as saving the start cache. Such a node ends with 142, not 143 or 70.
