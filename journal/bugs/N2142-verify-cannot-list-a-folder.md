# N2142: `verify` failed a right repair whose jar reads a folder

- **Found by** an outside check of the fix of [N2361](N2361-verify-hides-the-jars-files.md), by a model. The confined replay found a folder of templates empty.
- **Cause.** Only settings that name a file were opened to it.
- **Fix.** So are folders, but for those that hold the secrets, the user's home or the current folder.
- **Test.** `VerifyCommandTest`, whose provider now lists one. It had always run with `--unconfined`, and so could not show N2361 either. Without that, it fails before the fix. The exception has no test.
- **Cost.** None.
