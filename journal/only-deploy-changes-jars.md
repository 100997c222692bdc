# Only `deploy` changes what a deployed cluster runs

## The problem

A node's code had two sources, the last deployment and the machine's own files, and "whichever changed last" won. Nothing records which that was. Each wrong guess had got a guard: a history of every piece that the machine had ever had,
a flag for deployments taken up late, a list in the topology of files that had replaced it, and a stage for nodes that overrode it. [N2128](bugs/N2128-missed-deployment-beats-later-files.md) was still open.

## The rule

Once a cluster has a deployment, a node runs it. If the machine's files have changed to anything else, `status` and `up` say so, and `restart` refuses. All four guards are gone.

One doubt is left. A node that has never heard of a deployment runs its own files. If those were replaced by hand and it then meets a deployment, either may be the later. It takes up neither, leads no partition, and asks for a `deploy`.

## Options

| Option | Verdict |
|---|---|
| Make a cluster's first start its first deployment | Rejected. It removes that doubt too, but breaks every cluster that has only ever been given jars by hand, and those with jars over the upload's 64 MiB |
| Refuse to start with changed files | Rejected. The files of the machine that deploys change first, and a crash then would keep its node down. A lone node could never be deployed to again |
| Compare the times of the deployment and the files | Rejected. Copies keep or reset such times, as their tool likes |

## Cost

A cluster that has used `deploy` cannot go back to copying jars. If a cluster's first deployment misses a node whose jars were once replaced by hand, it has to be given again.

# A node joins by running

`node join` recorded the node and then started it, so each failure of a start left a dead member: a certificate for another host (N3009), a port in use, a connector's missing secret.
Checking first would have copied every check of a start, and still missed a link that fails. A node that a restore had forgotten already joined by itself once it ran, so now every new node does. The order only checks the name and address, and hands out the files.
A node that never became a member may give the command again with other options.
