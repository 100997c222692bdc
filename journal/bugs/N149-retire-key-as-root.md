# Retiring a key as root left it in force

Found by an outside check of the operator's tools, by a model. `sudo unpick secrets retire-key` exited 0, and the leaked token went on writing.

**Cause.** The new `keys.json` belonged to root with mode 0600. The node could not read it, and kept its old keys.

**Fix.** `SecretFiles` gives a replacement the owner, group and mode of the old file, and fails before any change if it cannot. A new file that root makes goes to its folder's owner. A node that cannot read its keys says so in `status`, which exits 3.

**Test.** `SecretFilesTest`. It changes the owner only when run as root.
