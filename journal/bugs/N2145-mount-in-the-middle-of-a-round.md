# N2145: A share that was mounted in the middle of a round left a hole

- **Found by** the script of [N1302](N1302-late-mount-leaves-hole.md), which was wrong once on a busy machine.
- **How it showed.** `backup status` exited 0, and `restore` lacked a part of the log. The audit would have noticed within five minutes.
- **Cause.** A round looked for the node's last log file only before its upload. If the share came back between the two, the new file went there without those before it, and vouched for them from then on.
- **Fix.** A round also looks after its upload, and before its head. If the earlier file is gone, the upload counts as failed.
- **Test.** `RemountTest` mounts the share before and after each change to the store. 20 of those moments failed without the fix, with the script's message.
- **Cost.** One more request to the store for each log file.
