# N2105: The mirror deleted the rows of a cluster of the same name

- **Found by** an outside check of the fixes to the mirror, by a model.
- **Cause.** Origins were compared only under the same partition number, and 0.5.0 stored none. They were also compared too late: the other cluster's schema had by then emptied columns.
- **Fix.** Before any change, and before each copy, the cluster must show an origin that is stored. Where none is, it must know the stored cursor.
- **Test.** `MirrorRestoreTest.norDoesOneWithOtherPartitions_whichChangesNoColumnEither`, and the next.
- **Cost and limits.** Tables of 0.5.0 whose cursor has expired need `--recopy` once. A mirror starts only when a partition that it knows answers.
