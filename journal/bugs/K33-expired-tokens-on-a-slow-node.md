# A node that started on a slow clock accepted expired tokens

- **Found by.** An outside check of a cluster that ages, by a model.
- **How it showed.** Nodes started two days slow, and their machines' clocks were then set right. A token that had expired still wrote.
- **Cause.** Tokens were checked against the node's steady time alone, which follows no jump.
- **Fix.** A token must be valid by that time and by the machine's clock. If those are over five seconds apart and disagree about it, the
  answer is `unavailable`, since either may be the wrong one and another node may know better.
- **Test.** `TokensTest.aNodeWhoseTimeIsBehindItsMachinesAcceptsNoExpiredToken`.
- **Costs and what failed.** Taking the later of the two times was rejected: one machine's jump forwards would give valid tokens a final
  401.
