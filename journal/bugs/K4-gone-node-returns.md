# A node that was declared gone came back and won

- **Found by.** An outside check of ageing, by a model.
- **How it showed.** Its higher term let it replace what a majority had saved since the resume.
- **Cause.** Nothing told the logs before and after a resume apart.
- **Fix.** Each resume begins a lineage: see [the design](../moves-resumes-and-disks.md), also for the case that cannot be mended.
- **Test.** `MoveSimulationTest.nodesThatWereDeclaredGoneTakeNoPartWhenTheyReturn`.
- **Costs and what failed.** The first simulation of resumes failed 4 of 24 seeds through its own fault: it cut its history below what restarted survivors had applied.
