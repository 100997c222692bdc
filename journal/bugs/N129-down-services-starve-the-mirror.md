# Services that were down starved the mirror of the others

- **Found by.** An outside check of the clients and connectors, by a model.
- **How it showed.** With four services down, the mirror fell over a minute behind on a healthy one, and an action's record took ten seconds
  or was refused.
- **Cause.** A node builds three large pages at once, and a page kept its turn while it waited for a leader.
- **Fix.** `Silence` first asks the groups that a page needs, unless they have just answered. The page takes its turn afterwards, and gets a
  silent group's refusal at once.
- **Test.** `LargePagesTest`.
- **Costs and what failed.** One more round trip for a page whose groups have been idle for two seconds. Pages that were already waiting
  when a group fell silent still wait for it in their turn, once. Giving the turn up after a short wait was rejected: under load every page
  would, and nothing would bound their memory.
