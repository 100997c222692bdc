# A renewal by root left nodes that could not start

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A node exited with only the path of `founders` for a message.
- **Cause.** The new file was private to the folder's owner, as secrets are, and the nodes ran as another user.
- **Fix.** It holds no secret, so everybody may read it. The error says what the file is.
- **Test.** `FoundersTest.upNotesThem_andTheyCountWhileTheirDataExists`.
- **Without the fix.** Without the change of permissions, the test fails.
