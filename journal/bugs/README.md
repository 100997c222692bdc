# Bugs

One file for each: who found it, how it showed, its cause, the fix and its test. The open ones are in the [known issues](../../docs/known-issues.md). A script sorted them into areas by their words and tests, so look in a neighbouring area too.

## Replay and live writes

- [N38: A replay that made its calls in a new order was ignored](N38-calls-in-a-new-order.md)
- [N39: A call that moved lost its rulings, its question, its ids and its serial numbers](N39-moved-call-loses-its-past.md)
- [N40: An add to a restored counter wiped it](N40-add-to-a-restored-counter.md)
- [N41: Two reads of one counter by one action made a repair endless](N41-two-asks-never-end.md)
- [N44: A right receipt was refused as stale during a repair](N44-right-receipt-is-stale.md)
- [N45: Calls with one name and key to two services drew the same ids](N45-ids-collide.md)
- [N46: New calls behind a long queue stalled their partition](N46-new-calls-behind-a-queue.md)
- [N47: An old receipt of a busy, repaired counter stalled its partition](N47-old-receipt-stalls-partition.md)
- [N48: A replay that took many new serial numbers practically never ended](N48-many-serials-in-a-replay.md)
- [N49: A scan under a question was redone without its limit](N49-asked-scan-lists-its-range.md)
- [N62: After a rollback, listings failed, the feed stopped, and edits were not replayed](N62-rollbacks.md)
- [N63: An answer that did not fit its result handler was listed nowhere](N63-answer-that-does-not-fit.md)
- [N93: A call with an ordinary record was acknowledged and never ran](N93-unreadable-calls.md)
- [N94: A look-up missed an earlier write to its own key](N94-look-up-misses-own-key.md)
- [N97: An agent ran an `internal` handler through `replace`](N97-replace-runs-internal.md)
- [N98: Four ways to the clock were not refused](N98-clocks-not-refused.md)
- [N99: The node's time zone and Set::copyOf changed a replay](N99-process-changes-a-replay.md)
- [N101: A retry paid twice after a deployment changed the handler's key](N101-retry-after-new-key.md)
- [N102: Calls that waited at one key held up every key of their partition](N102-waiting-calls-hold-all-keys.md)
- [N109: MCP calls to a service that was down crowded out all others](N109-mcp-outage-crowds-out-others.md)
- [N114: Calls that waited for one service filled the heap of the other 49](N114-waiting-calls-kill-other-services.md)
- [N116: A repair charged the revoked agent's price, unasked](N116-independent-citation.md)
- [N117: A kept insert lost a counter that it set to 0](N117-kept-insert-drops-zero.md)
- [N118: Concurrent requests that looked up their own row lost updates](N118-concurrent-look-ups-lose-updates.md)
- [N120: A call ran version 2 under version 1's key](N120-call-under-another-key.md)
- [N122: One call over many rows with long keys stopped its partition for good](N122-long-keys-are-not-weighed.md)
- [N123: A repair invented a fact](N123-repair-invents-a-fact.md)
- [N124: A burst of legal calls was taken for a hung handler](N124-burst-taken-for-a-hang.md)
- [N140: Calls that 0.3.0 gave up ran by themselves](N140-given-up-calls-run.md)
- [N181: Orders and take-backs missed a call that a replay had moved](N181-orders-miss-moved-call.md)
- [N207: Answers failed after their handler got a new input](N207-result-after-new-version.md)
- [N221: After one field was read again, a save was acknowledged and not saved](N221-save-dropped-after-reread.md)
- [N228: Agents that polled their decisions during an outage crowded out other calls](N228-decision-polls-crowd-out.md)
- [N241: A sound handler that summed over a `HashSet` of rows was barred](N241-a-set-of-rows-bars-a-handler.md)
- [N245: A rejected call of a fact was asked about, though the right values reject it too](N245-a-rejected-fact-is-asked-about.md)
- [N266: A repair rewrote facts whose calls were still waiting](N266-a-waiting-fact-is-rewritten.md)
- [N321: An order about a call is lost when the call is fetched again](N321-orders-about-a-call-that-is-fetched-again.md)
- [N351: A fact that had waited 15 minutes for its handler was rewritten](N351-missing-fact-is-rewritten.md)
- [N403: A plan that was drafted again lost some of its orders about new calls](N403-order-misses-a-call-being-drafted.md)
- [N407: An order on a plan missed a new call that a later draft had put elsewhere](N407-order-misses-a-renumbered-call.md)
- [N411: A redo in the caller's partition brought back a call that had been undone](N411-redo-renumbers-a-call.md)
- [N444: A call that is fetched again pays twice through its own calls](N444-fetched-call-pays-twice-downstream.md)
- [N451: Starting one group empty undoes all of its calls in sound services](N451-start-empty-refunds-everybody.md)
- [N461: After a resume, a result handler ran again and paid a second time](N461-result-pays-twice.md)
- [N484: An order on a plan misses a new call whose parent moves](N484-order-misses-a-call-whose-parent-moves.md)
- [N485: A fact that a posting called only in a replay could never be run](N485-a-postings-fact-cannot-run.md)
- [N541: A passing draft overruled a `keep`](N541-a-draft-overrules-a-keep.md)
- [N584: A call that a posting made was taken back twice](N584-undone-call-of-a-posting.md)
- [N587: A result failed if its handler's input changed while it was queued](N587-result-cut-for-another-version.md)
- [N806: Three replays that hung held their repair, and failed every replica](N806-hanging-replays-take-all-replicas.md)
- [K15: On 0.3.0's history, a handler that was edited in place was replayed with its new logic](K15-edited-handler-on-old-history.md)
- [K26: A counter wrapped in a repair](K26-counter-wraps.md)
- [K27: `why` missed a deleted row, and a repair can skip a serial number](K27-deleted-rows-and-serial-gaps.md)
- [K42: Writes to a hot row waited about as long as its damage took to write](K42-hot-row-waits.md)
- [K46: A request that its handler rejects waits as long as the repair](K46-rejections-wait.md)
- [K49: After any repair, a write that cited an older receipt needed that receipt's source](K49-receipts-need-their-source.md)
- [K51: Deep chains of replay-only calls log more than linear work](K51-deep-chains-are-not-linear.md)
- [N1102: An overtaker writes revoked prices back](N1102-overtaker-writes-prices-back.md)
- [N1103: A waiting request after an overtaker leaves revoked prices](N1103-waiting-request-keeps-prices.md)
- [N1104: An overtaker hides a guard that flips](N1104-overtaker-hides-a-guard.md)
- [N1108: A partition fails on every leader after an overtaker](N1108-overtaker-halts-a-partition.md)
- [N1109: Saved rows vanish in an outage](N1109-saved-rows-vanish.md)
- [N1110: A waiting rejection makes a saved row vanish](N1110-rejection-hides-a-row.md)
- [N1112: An unchanged row is missing during a repair](N1112-a-third-value.md)
- [N1115: An unchanged save halts a partition in an outage](N1115-unchanged-save-halts.md)
- [N1120: An old revocation bars overtaking](N1120-old-revocation-bars-overtaking.md)
- [N1118: An outage during an overtaking holds every repair](N1118-outage-in-overtaking.md)
- [N2030: A repair of wide readers fills the heap](N2030-uses-fill-the-heap.md)
- [N2031: A hot row's readers are refused for the whole repair](N2031-hot-row-is-fenced.md)
- [N2033: A repair that has read many cells bars overtaking](N2033-many-reads-bar-overtaking.md)
- [N2035: An order about a drafted call is dropped while the call moves](N2035-order-misses-a-moving-call.md)
- [N2204: Three short outages seal a long repair to its end](N2204-short-outages-seal-a-repair.md)
- [N2203: A partition with no repair work refuses readers for the whole repair](N2203-idle-partition-refuses.md)
- [N2202: A hot row's readers are refused if its damage is fresh](N2202-fresh-damage-fences-readers.md)
- [K126: Hidden state can pass the checks, and replay to other values](K126-hidden-state-passes.md)
- [N2201: In an outage, a replay that waits holds the cells that it has only read](N2201-waiting-replay-holds-its-reads.md)
- [K121: A deployment in an outage changes what was published](K121-deployment-in-an-outage.md)
- [K117: The order of new calls depends on the sequence of orders](K117-order-of-new-calls.md)
- [K115: A repair leaves gaps in serial numbers](K115-gaps-in-serial-numbers.md)
- [N2321: A new call's ids depend on the sequence of orders](N2321-ids-depend-on-the-sequence.md)
- [K167: An order on a plan misses a new call whose parent moves](K167-order-misses-a-new-call.md)
- [K145: A repair stays open while it needs a call that cannot run](K145-repair-waits-for-a-call.md)
- [K152: In an outage, a second revocation publishes nothing](K152-second-revocation-waits.md)
- [N2300: A plan that was read in an outage was applied though another repair had changed it](N2300-plan-read-in-an-outage.md)
- [N2301: A plan that was read before an outage held up all repairs once it was applied](N2301-applied-plan-holds-all-in-an-outage.md)
- [N2303: In an outage, a repair's changed charges left before its end, and were never listed](N2303-corrected-call-pays-in-an-outage.md)
- [N2304: Under an outage's seal, look-ups were `unavailable`](N2304-outage-seal-says-unavailable.md)
- [K139, K177 and K179: three runs that seemed not to end](K139-repairs-that-seemed-not-to-end.md)
- [K153: In an outage, an insert waits for one under another key](K153-insert-under-another-key.md)
- [N1308: a resumed callee paid a backlog twice](N1308-resumed-callee-pays-backlog-twice.md)
- [N1605: One live request froze a partition during a repair](N1605-live-request-freezes-partition.md)
- [N1607: A wide action was decoded once for each of its rows](N1607-wide-action-decoded-for-each-row.md)
- [K150: Stalls that were each seen in a run or two](K150-stalls-on-saturated-machines.md)
- [K142: A repair's heap is not wholly bounded](K142-repairs-heap-is-unbounded.md)
- [K147: A wide fence could refuse one writer for a whole repair](K147-wide-fence-starves-writers.md)
- [K169: The listing of principals took up to 15 s in an outage](K169-slow-listing-in-an-outage.md)
- [A clock that stood still can double an effect](K127-clock-hides-an-outage.md)
- [K148: One agent's flood of calls delayed everybody's](K148-flood-of-calls.md)
- [N2111: In an outage, only 17 small repairs pass a revocation whose plan had stayed open through many others](N2111-old-plan-lets-few-pass.md)
- [N2130: A call that had stuck one leader could stick the next](N2130-stuck-leader-hands-over-too-soon.md)
- [N2131: A repair needs many more turns while services take turns to be down](N2131-sealing-needs-more-turns.md)
- [N2141: Repeating one stale call dropped another's answer too](N2141-repeat-drops-another-answer.md)
- [N2520: No test caught two planted faults](N2520-two-planted-faults-went-uncaught.md)
- [N2521: A late draft stays sealed through an outage](N2521-late-draft-stays-sealed.md)
- [N2612: After `replica choose`, the loser's serial numbers were issued again](N2612-choice-repeats-serials.md)
- [N2529: In an outage a plan never counted as drafted](N2529-plan-in-an-outage-is-never-drafted.md)
- [N2530: A returning service sends the effects of calls that a repair has withdrawn](N2530-returning-service-runs-withdrawn-calls.md)
- [N2531: A missed order does not hold when a later repair makes its call](N2531-missed-order-does-not-hold.md)
- [N2532: A fact behind a waiting call is recorded on changed values, unasked](N2532-fact-behind-a-waiting-call.md)

## Orders and decisions

- [N23: Stopping a reinstatement undid new work](N23-stopped-reinstatement.md)
- [N24: A repeated revocation did nothing](N24-revoke-again.md)
- [N25: An amended call kept a revoked agent's price](N25-amended-call-pins-price.md)
- [N26: A second amendment erased the first](N26-second-amendment.md)
- [N27: `run` dropped a replaced input](N27-run-drops-input.md)
- [N28: `undo` and `reopen` dropped a replaced input](N28-reopen-drops-input.md)
- [N29: A stop kept what the stopped repair had let succeed](N29-stop-keeps-its-runs.md)
- [N30: A stopped repair stayed in force](N30-stopped-but-in-force.md)
- [N31: Thirteen more sequences of orders gave wrong values](N31-sequences-of-orders.md)
- [N32: A revoked agent's price came back in a later repair](N32-revoked-price-returns.md)
- [N33: Taking back a large repair halted the coordinator](N33-take-back-halts-coordinator.md)
- [N34: A question could be answered twice](N34-answered-twice.md)
- [N35: A stopped patch came back with the next](N35-stopped-patch-returns.md)
- [N36: An old `keep` on a plan revived an undone action](N36-old-keep-revives.md)
- [N37: A cascade on a plan undid members that nobody was shown](N37-cascade-undoes-unseen.md)
- [N42: A large field that nobody read filled the heap](N42-unread-field-kills-nodes.md)
- [N43: A fix by hand counted twice after an amendment, or after it came back](N43-fix-counts-twice.md)
- [N50: A repair of wide actions took the square of their width](N50-wide-actions.md)
- [N65: An open plan put follow-ups off for as long as small repairs kept coming](N65-follow-ups-beside-plans.md)
- [N72: One question about a restored row broke the list of all decisions](N72-restored-row-breaks-decisions.md)
- [N75: A batch ignored its key, and two smaller mismatches](N75-ignored-key-and-small-mismatches.md)
- [N76: A legal row of 15.6 MB stopped its partition's feed](N76-large-row-stops-feed.md)
- [N79: The audit report dropped an action's cells after the 200th](N79-audit-drops-cells.md)
- [N87: A stop after expiry kept its values and sent its effects](N87-stop-after-expiry.md)
- [N95: Answering a plan's questions with `replace` filled the heap](N95-replace-fills-heap.md)
- [N96: `revoke --apply` lifted the limit of a withheld repair](N96-repeat-lifts-limit.md)
- [N100: `run` never ran a handler that was mended in place](N100-run-refuses-mended-code.md)
- [N119: `reinstate --apply` lifted the limit of a withheld reinstatement](N119-reinstate-lifts-limit.md)
- [N121: A write to a table without fields lost its citations](N121-row-without-fields.md)
- [N141: `reinstate` answered with an old repair of 0.3.0](N141-reinstate-after-upgrade.md)
- [N182: Reopening an amendment charged a revoked agent's price again](N182-reopen-brings-price-back.md)
- [N183: A narrowed revocation voided the runs of a decision that it did not cover](N183-filter-voids-a-decision.md)
- [N184: A stopped revocation of a decider left its runs void](N184-stop-keeps-its-voids.md)
- [N185: Reopening the first of two amendments replayed a fact](N185-reopen-replays-a-fact.md)
- [N186: A reinstatement rewrote a recorded fact](N186-reinstatement-rewrites-a-fact.md)
- [N187: A revoked operator's answer on a plan took effect later](N187-revoked-answer-on-a-plan.md)
- [N188: Revoking a grant left the decisions given under it](N188-grants-decisions-stay.md)
- [N190: Reinstating an agent let its old answer overrule the operator's](N190-reinstated-answer-overrules.md)
- [N191: `reopen` and `revoke` reported success on the last release's orders](N191-earlier-orders-not-taken-back.md)
- [N242: A reinstatement did not bring back waiting calls of a fact](N242-reinstated-facts-are-not-recorded.md)
- [N243: A cancelled action used up the pairing of a fix by hand](N243-a-cancelled-action-hides-a-fix.md)
- [N244: A reinstatement asked about an agent's own add as a fix by hand](N244-a-dormant-question-is-needless.md)
- [N261: A stop lost a revoked decider's answer for good](N261-take-back-loses-a-revoked-answer.md)
- [N262: A recorded fact was lost after two reinstatements](N262-reinstated-fact-is-lost.md)
- [N263: A stop kept a run that had only read the stopped repair's value](N263-run-that-only-read-a-stopped-value.md)
- [N264: A patched fact was asked about whenever it came back](N264-patched-fact-is-asked-for-good.md)
- [N265: An amendment of one line landed on another](N265-an-amended-line-moves.md)
- [N267: Two amendments that were reopened, last first, left the first one's value](N267-reopened-in-turn-keeps-amendment.md)
- [N268: Take-backs doubled a list until every node's heap was full](N268-take-backs-double-the-voids.md)
- [N269: Revoking an amendment's author left the runs that it had caused elsewhere](N269-revoked-amendment-stays-downstream.md)
- [N270: An amendment that came back replayed a fact, unasked](N270-restored-amendment-replays-a-fact.md)
- [N286: `amend` from a pipe made an empty plan and exited 0](N286-amend-from-a-pipe.md)
- [N306: `unpick down` missed nodes whose entry had been edited](N306-down-misses-edited-nodes.md)
- [N323: A reinstatement dropped the question whether a void had left](N323-a-reinstatement-drops-maybe-sent.md)
- [N341: After an `undo`, the fixes of later debts were never asked about](N341-undo-ends-the-walk.md)
- [N342: An add that was kept in an unrelated repair paid the debt](N342-a-kept-action-pays-the-debt.md)
- [N343: The change to an item that had gone landed on its neighbour](N343-a-gone-item-passes-its-change.md)
- [N344: An amendment on a plan counted places in the old list](N344-an-amendment-on-a-plan-hits-another-line.md)
- [N345: A patch rewrote the facts that were in doubt](N345-patch-rewrites-a-fact.md)
- [N346: A fact that was withdrawn while it waited came back with the repaired input](N346-withdrawn-fact-is-rewritten.md)
- [N347: A suspect that was not asked about hid the later fixes by hand](N347-silent-suspect-hides-fixes.md)
- [N348: Reopening an amendment lost a patch that had been applied meanwhile](N348-take-back-loses-a-patch.md)
- [N349: A fix by hand of an amended set counted twice](N349-fix-of-an-amended-set.md)
- [N350: An order about a withdrawn fact made a later reopening lose it](N350-two-reopenings-lose-a-fact.md)
- [N401: A redo of two repairs rewrote a fact, and overruled a `keep`](N401-redo-rewrites-a-fact.md)
- [N404: A stopped patch kept what it had let succeed](N404-stopped-patch-keeps-a-run.md)
- [N405: A fix by hand counted twice if the revoked add had created the row](N405-fix-on-a-new-row.md)
- [N406: The refund of an overcharge that an amendment had made counted twice](N406-fix-of-an-amended-overcharge.md)
- [N408: Stopping the first of two reinstatements rewrote facts](N408-stop-rewrites-facts.md)
- [N409: Reopening two amendments rewrote a fact whose handler had been patched](N409-patched-fact-is-rewritten.md)
- [N412: After the coordinator is resumed, a listed question can never be answered](N412-questions-stuck-after-the-coordinator-is-resumed.md)
- [N413: A call that was withdrawn during a reopening came back with the reopened amendment's results](N413-withdrawn-call-keeps-a-reopened-run.md)
- [N415: A stopped revocation left its question about a fix by hand](N415-stop-leaves-its-question.md)
- [N431: `repair apply` approved the rest of a colleague's file](N431-apply-takes-the-rest-of-a-file.md)
- [N481: A top-up of a sale that a bot had made free counted twice](N481-top-up-of-a-free-sale.md)
- [N482: The question about a top-up vanished when another agent was reinstated](N482-top-up-question-vanishes.md)
- [N483: At half price, undercharged sales used up each other's debts](N483-half-price-sales-hide-top-ups.md)
- [N486: Reopening an amendment that had withdrawn a fact leaves the fact lost](N486-reopening-leaves-a-fact-withdrawn.md)
- [N487: A taken-back value stays in a run that a later repair made on it](N487-hidden-amendment-stays-in-a-kept-run.md)
- [N489: A decision about an overcharge counted its refund by hand twice](N489-replace-counts-a-refund-twice.md)
- [N490: An add that comes back counts twice if somebody has entered it again](N490-add-that-comes-back-counts-twice.md)
- [N491: A stopped revocation stays in what a later repair made of an action that it never touched](N491-stop-stays-in-a-later-repairs-work.md)
- [N521: A repair did not say that it reached into expired history](N521-plan-silent-about-expiry.md)
- [N522: A question about a fix by hand stayed on record after its cause was back](N522-kept-question-outlives-its-cause.md)
- [N523: A ruling on a plan was lost when the plan moved its call again](N523-ruling-lost-when-a-plan-moves-its-call.md)
- [N526: Taking back an amendment that had joined a revocation's plan brought the revoked price back](N526-joined-amendment-brings-a-price-back.md)
- [N527: A stop rewrote a fact, unasked](N527-a-stop-rewrites-a-fact.md)
- [N528: A revoked operator's reopening stands](N528-revoked-operators-reopening-stands.md)
- [N529: A taken-back run comes back if its take-back found nothing to change](N529-void-run-is-not-noted.md)
- [N542: Passing a counter's question on crashed the job](N542-passing-a-question-on-crashes.md)
- [N561: `repair apply` approved what a colleague had added to the plan since it was shown](N561-apply-approves-more-than-was-shown.md)
- [N562: A session stopped citing values that it had read again, past 256 receipts](N562-session-drops-old-rereads.md)
- [N566: Another operator's amendment completed a half-sent plan](N566-another-completes-a-half-sent-plan.md)
- [N567: A node on a busy machine exited without its last lines](N567-last-lines-lost-on-a-busy-machine.md)
- [N585: An order by ids could make a choice that its question does not offer](N585-choices-by-id.md)
- [N603: `why` found no ruling behind a question about a fix by hand](N603-why-finds-no-ruling.md)
- [N801: A narrowed revocation cancelled a session's bundle](N801-cancelled-bundle-hides-its-reads.md)
- [N804: A keep on a plan was not asked again when a bundled read got another value](N804-keep-on-a-bundle-misses-new-values.md)
- [N824: A reinstated reader of a lost write comes back with the old value](N824-reinstated-reader-of-a-lost-write.md)
- [N826: The probe misses what a lost reinstatement changed back from an amendment](N826-probe-misses-an-older-revocation.md)
- [K8: Some fixes by hand counted twice, unasked](K8-hand-fix-counts-twice.md)
- [K9: An unanswered question about a fix by hand vanished](K9-hand-fix-question-vanishes.md)
- [K22: A revoked agent's decisions survived](K22-decisions-outlive-revocation.md)
- [K28: A decision's `seen` gave a hidden value away](K28-seen-gives-hidden-values-away.md)
- [K35: Legal actions of 3.7 MB in 48 partitions stopped default nodes](K35-large-actions-stop-nodes.md)
- [K41: A repair never ended while two damaged services took turns to be down](K41-outages-hold-a-repair.md)
- [A node that only collects garbage did not stop after 10 s](heap-watch-starts-again.md)
- [N1101: An overtaking plan leaves a revoked discount](N1101-overtaking-plan-misses-a-reader.md)
- [N1105: A reinstated agent's new write is undone](N1105-new-write-is-undone.md)
- [N1106: Work that is reinstated twice stays undone](N1106-twice-reinstated-work.md)
- [N1107: An amendment overtakes a reinstatement, and the write stays undone](N1107-amendment-passes-reinstatement.md)
- [N1113: An undo on a plan is dropped](N1113-undo-is-dropped.md)
- [N1116: A refused order was carried out when a paused node woke](N1116-refused-order-runs-later.md)
- [N1117: An outage publishes a false decision](N1117-false-decision-in-an-outage.md)
- [N1119: Nine amendments wait for a service that they do not reach](N1119-nine-amendments-wait.md)
- [K203: A later repair brings a revoked value back](K203-a-revoked-value-returns.md)
- [K204: A fix through a fact is not listed, and a sale is called likely](K204-fixes-through-facts.md)
- [N2032: Work after the approval lets money be spent that never was](N2032-live-work-and-a-third-value.md)
- [N2034: An upsert of no field publishes a false decision in an outage](N2034-empty-upsert.md)
- [K309: Checks of the simulator that were weaker than their promises](K309-weak-simulator-checks.md)
- [K175, K182: Failed checks that were never explained](K175-unexplained-failures.md)
- [N2324: A stop let an accepted relapse pay, and could lose a kept one](N2324-held-relapses-and-stops.md)
- [N2323: An input that was amended, or code that was patched, comes back unseen](N2323-amended-input-returns.md)
- [N2320: The simulator took equal results for a relapse](N2320-equal-results-taken-for-a-relapse.md)
- [K222: `repair stop` first publishes the rest of the mistake](K222-stop-publishes-the-rest.md)
- [N2302: Nothing overtook an applied plan while it was drafted again](N2302-nothing-passes-a-redrafted-plan.md)
- [N1018: `status` said that no repair was open while a plan was](N1018-status-misses-an-open-plan.md)
- [A reinstatement charged a bounced refund again](N1202-bounced-refund-charged-again.md)
- [A stop sent the withheld effects](N1205-stop-sends-withheld-effects.md)
- [A small plan sent an earlier refused refund](N1206-small-plan-sends-refused-refund.md)
- [An older or repeated approval lifted a limit](N1210-approval-lifts-a-limit.md)
- [A revoked operator's approval counted again](N1216-revoked-approval-counts-again.md)
- [A question named no step](N1218-question-names-no-step.md)
- [Answered decisions were counted as open](N1222-answered-decisions-counted.md)
- [A stop discarded unread additions](N1224-stop-discards-additions.md)
- [Approvals were dropped or demanded for no true reason](N1225-approvals-dropped-or-demanded.md)
- [N1311: after a lost stop, a revocation was done with nothing undone](N1311-lost-stop-leaves-empty-repair.md)
- [N1312: a lost amendment outlived its author's revocation unasked](N1312-lost-amendment-outlives-revocation.md)
- [N1514: One refused webhook event silenced `decision.opened`](N1514-refused-event-silences-decisions.md)
- [N1608: Thousands of agents' answers held up a revocation](N1608-answers-hold-up-a-revocation.md)
- [N2013: `decision undo` left 116 of one insert's 600 rows](N2013-half-undone-transaction.md)
- [N2044: A rejection whose text changes raises no decision](N2044-changed-rejection.md)
- [N2046: `decisions_list` drops a stale answer or bundle](N2046-listing-drops-stale-read.md)
- [K141: Many of the largest actions at once stop default nodes](K141-largest-actions-stop-nodes.md)
- [K136: A closed account keeps its session for up to eight hours](K136-closed-account-keeps-session.md)
- [K113: Conversations that share a task hide a stale read from each other](K113-conversations-share-a-task.md)
- [A plan of EUR 1 freed a held EUR 90,000](N2071-small-plan-frees-held-payment.md)
- [A refund that bounced while a reinstatement waited was charged again](N2073-bounce-after-reinstatement.md)
- [A plan of 0.5.0 let held payments go when it was drafted again](N2074-upgrade-frees-held-payments.md)
- [A mended fee waited for approval of the wrong one](N2075-mended-fee-stays-held.md)
- [A stop held up an earlier repair's refund](N2076-stop-freezes-earlier-refund.md)
- [A move that a question interrupted was charged twice](N2077-happened-is-charged-twice.md)
- [A revoked operator's late approval counted after `unblock`](N2078-revoked-raise-counts-again.md)
- [A higher late approval voided the first](N2080-second-raise-voids-first.md)
- [A plan could not be stopped by one who had applied it](N2081-stop-refused-after-reading.md)
- [An approval covered a payee that its plan had not shown](K119-approval-covers-another-payee.md)
- [A decision that waited 37.5 days was dropped](K202-decisions-lapse.md)
- [Most ways to approve set no limit](K211-no-default-limits.md)
- [K230: Nobody was told of some decisions](K230-decision-goes-untold.md)
- [N2112: `repair stop` says that an overtaker is done, while it is shown as `applying`](N2112-stop-refused-while-applying.md)
- [K174: An acknowledged approval was on no record](K174-approval-off-the-record.md)
- [K315: A check excused any effect that had lapsed](K315-lapsed-effects-were-excused.md)
- [N2221: An operator's own older approval lifted a limit](N2221-own-old-approval-lifts-limit.md)
- [N2222: A plain approval covered a total that was never shown](N2222-approval-covers-unseen-total.md)
- [N2227: A lost repair had no limit, and needed no second approver](N2227-lost-approval-has-no-limit.md)
- [N2228: A revoked operator's `send` or `stop` counted again after `unblock`](N2228-revoked-word-counts-again.md)
- [N2230: A stop sent a payment that was with a person](N2230-stop-sends-refused-payment.md)
- [N2232: After a resume, an applied plan looked unapplied](N2232-applied-plan-looks-unapplied.md)
- [K314, K186: No check asked whether a relapse is one](K314-relapses-were-not-checked.md)
- [K181: Two record checks were never judged to their end](K181-take-back-waited.md)
- [N2234: The follow-up for code that had come back had no limit](N2234-retry-has-no-limit.md)
- [N2235: Six more ways past what an operator had seen](N2235-approvals-at-their-edges.md)
- [K133: A webhook missed new decisions about outside effects](K133-webhook-misses-decisions.md)
- [K149, K151, K154, K155, K162 and K165: What only costs time](K149-costs-of-time.md)
- [N2586: `repair.done` came under two ids](N2586-repair-done-under-two-ids.md)
- [N2340: A stopped repair's payments left on its old approval](N2340-stopped-approval-still-pays.md)
- [N2341: A plain `repair apply` lifted a limit to a total that nobody had seen](N2341-plain-apply-lifts-a-limit.md)
- [N2342: A revoked approver counted again after `unblock`, once the repair was done](N2342-revoked-approver-after-done.md)
- [N2343: One of two approvers lifted their default limits alone](N2343-one-lifts-awaited-defaults.md)
- [N2345: A lone stop could change too much, or be lifted with no approval](N2345-lone-stops.md)
- [N2381: A renewed bundle leads to a needless question](N2381-renewed-bundle-asks-needlessly.md)
- [K303: After a loss, the checks took too much on trust (also K304, K306 and K307)](K303-checks-after-a-loss.md)
- [N2400: After a loss, a decision did not show the step that it asked about](N2400-decision-shows-another-payload.md)
- [N2143: A stop brings a held relapse back, if another repair touched its action meanwhile](N2143-stop-after-another-repair-relapses.md)
- [N2500: One approver's stop did not withhold an accepted relapse's payments](N2500-lone-stop-and-accepted-relapses.md)
- [N2501: A limit on a take-back's approval was ignored (also N2502)](N2501-limit-on-a-take-back.md)
- [N2503: A held add overwrote a restored counter](N2503-held-add-overwrites-a-counter.md)
- [N2505: A stop takes repairs' numbers for the order in which they were published](N2505-stop-goes-by-repair-numbers.md)
- [N2506: A held add overwrote a counter, if 0.5.0 had kept it inside a plan](N2506-held-add-of-an-earlier-plan.md)
- [N2507: A finished repair said that its relapses need a second approval](N2507-finished-repair-asks-for-approval.md)
- [N2509: A hold stays at a value that is then taken back or revoked](N2509-hold-rests-on-a-revoked-value.md)
- [N2510: A value that is reinstated and revoked again stays, and counts as no relapse](N2510-second-revocation-counts-no-relapse.md)
- [N2523: A new coordinator forgot what an approval had spent](N2523-new-coordinator-forgets-grants.md)
- [N2524: A fix by hand was not listed after a set that had stood in for an insert](N2524-fix-after-a-set-is-unlisted.md)
- [N2526: A `read-lost` decision named no field](N2526-read-lost-names-no-field.md)
- [N2527: A call that had moved was asked about again after its keep](N2527-moved-call-loses-its-keep.md)
- [N2528: A lost repair's effect waited for an approval that nobody could give](N2528-lost-repairs-effect-waits-for-ever.md)
- [N2652: A new coordinator showed a repair as done while its effects awaited an approval](N2652-new-coordinator-calls-a-waiting-repair-done.md)
- [K184: CI can fail by chance](K184-chance-failures-in-ci.md)

## Outside effects and money

- [N16: After a restore, another payment went under a key that the forgotten history had used](N16-keys-after-a-restore.md)
- [N51: A long number that was written could not be read](N51-long-numbers.md)
- [N53: `send` dropped an effect in doubt as never sent](N53-send-drops-doubt.md)
- [N54: A posting was taken back twice](N54-postings-taken-back-twice.md)
- [N55: The outbox took its kinds from the leader's jar](N55-kinds-from-the-loaded-jar.md)
- [N56: Postings with an old input never reached a newer handler](N56-postings-to-older-versions.md)
- [N57: A reversal went to a provider that never had the effect](N57-reversal-to-new-connector.md)
- [N59: A withheld repair sent messages through the results of effects that moved](N59-withheld-results.md)
- [N60: Old effects could not be reversed once their payload gained a member](N60-payload-gains-a-member.md)
- [N64: One void with a long `Retry-After` held every later correction](N64-throttled-void.md)
- [N66: `leave` on a refused void also dropped the right effect behind it](N66-leave-drops-the-right-effect.md)
- [N67: Effects whose receiver hung held up other kinds](N67-hanging-receivers.md)
- [N68: A large body hid its status](N68-large-bodies.md)
- [N69: `failed` covered one effect of a merged correction](N69-failed-covers-one-effect.md)
- [N71: A connector's secret was cut before it was masked](N71-secret-cut-before-masking.md)
- [N86: A correction that was left stopped its partition when its oldest effect expired](N86-left-correction-expires.md)
- [N91: Who decided about an effect was deleted with the effect](N91-decisions-expire.md)
- [N104: A restart stranded effects that had never been sent](N104-late-reports.md)
- [N108: Some effects never reached a receiver that answers in HTTP/1.0](N108-http10-receivers.md)
- [N110: Some refusals of a login or of relaying were taken as final](N110-smtp-refusals.md)
- [N111: A quoted SMTP login showed the password in base64](N111-smtp-login-in-base64.md)
- [N125: A reinstatement after a bounced refund charged the customer twice](N125-bounced-refund.md)
- [N126: A payment that was left was sent by a later repair, unasked](N126-left-then-sent.md)
- [N130: An acknowledged posting could never be read, and a payment could not be reversed](N130-unreadable-payloads.md)
- [N131: A mail went out after `leave`](N131-mail-after-leave.md)
- [N133: An order that was refused still sent some of its effects](N133-refused-order-sends-half.md)
- [N134: `failed` reopened the wrong refund](N134-failed-names-wrong-refund.md)
- [N135: A repeated order for a group decided effects that came later](N135-repeated-group-order.md)
- [N136: Listing decisions failed the leader once a deployment had brought a compensation](N136-cause-vanishes.md)
- [N137: The void of a posting posted it again](N137-voided-posting.md)
- [N138: A rebooking's answer was not taken after its kind gained `onResult`](N138-result-added-later.md)
- [N189: After a rebooking, the row kept the voided label's tracking number](N189-rebooking-keeps-old-answer.md)
- [N202: A payment that was left went out after a revocation and a reinstatement](N202-left-payment-after-two-repairs.md)
- [N203: What netting had set aside, and a person had left, was charged again](N203-left-spare-is-forgotten.md)
- [N204: After a bounce, a correction withdrew the wrong message](N204-correction-names-wrong-message.md)
- [N206: An answer that broke off lost its result](N206-cut-answer-loses-result.md)
- [N208: A label whose void had failed came back without its answer](N208-failed-void-loses-answer.md)
- [N210: A posting could not be reversed once its handler's version had left the jar](N210-posting-after-its-version-left.md)
- [N212: A receiver's deeply nested answer broke the list of decisions](N212-deep-answer-breaks-decisions.md)
- [N287: A refusal for the sender's daily limit was taken as final](N287-senders-limit-is-final.md)
- [N288: While a resent correction was in doubt, a later repair corrected twice, or lost the right mail](N288-resent-correction-in-doubt.md)
- [N289: After a resent correction bounced too, a revoked price was mailed as the right one](N289-second-bounce-sends-stale-price.md)
- [N292: A payment in doubt that was set aside and left was made again](N292-left-doubt-is-paid-again.md)
- [N293: An effect that was left was sent when a repair moved it to another action](N293-left-effect-moves.md)
- [N382: The word to leave an unsent mail took the place of its twin that was sent](N382-word-takes-a-twins-place.md)
- [N384: A correction that bounces after its message has moved is made good by withdrawing the right message](N384-bounce-after-a-move.md)
- [N385: A message that moves while its resent correction is in doubt is withdrawn](N385-move-during-a-resent-correction.md)
- [N386: The bounce of an old correction hides a later one that arrived](N386-old-bounce-hides-a-correction.md)
- [N387: A late report is dropped if its effect has moved](N387-late-report-after-a-move.md)
- [N388: The bounce of a merged correction skipped a member whose next send was open](N388-bounce-skips-an-open-member.md)
- [N426: Two bounces corrected one message twice in one correction](N426-two-bounces-correct-twice.md)
- [N427: A refund that was left went out after its payment had come back late](N427-left-refund-goes-out-if-late.md)
- [N428: A refund that was left went out if `replaces-left` was still open](N428-left-refund-goes-out-if-next-is-open.md)
- [N429: A person's `leave` was lost when what was sent was handed over](N429-leave-is-lost-in-a-handover.md)
- [N442: The postings of a lost sender stay in the ledger](N442-resumed-sender-leaves-postings.md)
- [N449: `happened` for `maybe-sent` charged the right amount a second time](N449-happened-pays-the-right-amount-twice.md)
- [N464: A posting that is given again has another answer, and its sender keeps the first](N464-reposted-answer-differs.md)
- [N468: Starting a sender empty removes all its postings from the ledger](N468-start-empty-empties-the-ledger.md)
- [N525: A void that waited for weeks left its result in place](N525-late-void-keeps-its-result.md)
- [N581: A new effect that was withheld for days left unasked](N581-withheld-effect-is-never-late.md)
- [N582: `happened` for a pending void could land on the rebooking](N582-happened-lands-on-rebooking.md)
- [N583: A compensation in doubt was repeated because a later release declared deduplication](N583-deduplication-added-in-doubt.md)
- [N586: After one 202, a receiver that had forgotten the request was asked for 45 days](N586-pending-for-good.md)
- [N588: An answer was dropped, or invented, while the copy of its effect's release was missing](N588-answer-without-its-release.md)
- [N589: A posting that had moved to a younger action could not be reversed](N589-moved-posting-finds-no-version.md)
- [N590: The failure of a correction was refused as reported already](N590-two-corrections-taken-for-one.md)
- [N591: A payment that came back did not wait for a refund in doubt](N591-payment-does-not-wait-for-a-left-refund.md)
- [N592: `happened` can record a lost send under another key than it had](N592-happened-records-another-key.md)
- [N602: A partition that lost its part of a round of netting waited for good](N602-a-lost-round-of-netting.md)
- [N604: A question about a void named another effect's reference](N604-a-result-outlives-its-void.md)
- [K12: A customer got two corrections](K12-two-corrections.md)
- [K20: A TLS handshake that failed turned effects into decisions](K20-failed-handshakes.md)
- [K21: A request that was rejected on a wrong value stays rejected](K21-rejected-on-a-wrong-value.md)
- [K33: A mail server's endless reply filled the heap](K33-endless-mail-reply.md)
- [Faults in the fixes of outside effects](effects-after-the-fixes.md)
- [N1111: A waiting request spends money that never was](N1111-money-that-never-was.md)
- [`leave` dropped the right party's effect](N1203-leave-drops-the-right-party.md)
- [A plan let held payments leave](N1204-redraft-lets-payments-go.md)
- [A changed call escaped every limit](N1207-waiting-call-escapes-limits.md)
- [A follow-up escaped every limit](N1208-follow-up-escapes-limits.md)
- [A new payee counted as no money](N1211-new-payee-is-no-money.md)
- [A limit missed doubts that were settled after the draft](N1213-limit-misses-settled-doubts.md)
- [`watch --settled` overlooked a follow-up](N1221-settled-hides-a-follow-up.md)
- [N1310: a true `lost` about a posting paid twice](N1310-lost-posting-pays-twice.md)
- [N1602: Rebooking large labels halted a partition](N1602-large-follow-ups-fill-the-heap.md)
- [N1606: A group of 5,000 refused mails could not be answered](N1606-large-group-cannot-be-answered.md)
- [N2020: a lost repair's posting refunded twice](N2020-lost-repairs-posting-refunds-twice.md)
- [A new IBAN in the payload counted as no money](N2072-new-iban-is-no-money.md)
- [An effect stood unasked when its handover was lost](K108-lost-handover.md)
- [An untrue `lost` doubles a step](K129-untrue-lost-doubles-a-step.md)
- [Several decisions together lead to a second correction](K130-second-correction.md)
- [K114: A paused node finishes a mail after `leave`](K114-paused-sender.md)
- [K316: A question did not show what its correction in doubt says](K316-correction-in-doubt-not-shown.md)
- [N2220: A result kept the answer to a voided booking](N2220-result-keeps-voided-booking.md)
- [N2223: A new payee inside a list counted as one cent](N2223-payee-in-a-list.md)
- [N2224: A late copy of a release freed a later repair's charge](N2224-late-release.md)
- [N2225: Payments that waited after `done` alerted nobody](N2225-late-wait-alerts-nobody.md)
- [N2229: An adjustment netted two currencies](N2229-adjustment-across-currencies.md)
- [N2231: A recipient could get two corrections](N2231-second-correction-after-grant.md)
- [N2233: A refused reversal holds other customers' corrections](N2233-one-counter-holds-all-corrections.md)
- [K112: a lost action's id, key and receipt came again](K112-ids-issued-again.md)
- [K128: a payment or void that only a lost repair had sent is named by no decision](K128-lost-repairs-payment.md)
- [N2401: A void can name a booking that lost repairs had already replaced](N2401-void-names-a-voided-key.md)
- [N2650: A plan lost its hold on a payment that was dropped and brought back](N2650-plan-forgets-a-dropped-payment.md)
- [N2651: The simulator chose too soon which repair had paid](N2651-check-chose-a-payer-too-soon.md)

## Attached databases and mirrors

- [N73: The mirror kept rows that a repair had removed](N73-mirror-keeps-removed-rows.md)
- [A crash of PostgreSQL took back the start of a mirror's copy](mirror-loses-its-start-in-a-crash.md)
- [`why` on one bill of a bulk insert led to another order](why-follows-another-row.md)
- [An undo wrote an enum's other value, if its transaction was open while a name passed on](open-writer-and-a-reused-label.md)
- [N74: A mirror that started during a deployment kept a revoked value](N74-mirror-keeps-revoked-column.md)
- [N77: A running mirror missed new services and dropped tables](N77-mirror-misses-new-and-dropped-tables.md)
- [N78: One row or name that PostgreSQL refused stopped the mirror](N78-refused-row-stops-the-mirror.md)
- [N88: A service that was added after a spell of wrong clocks kept no history](N88-a-service-born-expired.md)
- [N106: A restore under a running mirror brought removed rows back](N106-restore-under-a-running-mirror.md)
- [N107: A mirror that named fewer tables left the others stale](N107-mirror-leaves-unnamed-table-stale.md)
- [N129: Services that were down starved the mirror of the others](N129-down-services-starve-the-mirror.md)
- [N132: The mirror did not go on after four ordinary events in PostgreSQL](N132-mirror-after-failover.md)
- [N201: A POST that had arrived was repeated](N201-post-taken-for-not-sent.md)
- [N226: The mirror refused rows that deferred constraints allow](N226-deferred-constraints.md)
- [N227: A restore into a new database brought revoked rows back under a running mirror](N227-restore-into-new-database.md)
- [N282: A copy that had to delete a row under a foreign key ended the mirror at every start](N282-copy-meets-a-foreign-key.md)
- [N284: A restore of a database with other tables too brought removed rows back](N284-restore-with-other-tables.md)
- [N285: With TLS the mirror never left a primary that hung while a page was being sent](N285-hung-tls-primary.md)
- [N381: The end of a copy deleted a row whose change PostgreSQL had refused](N381-copy-deletes-a-refused-row.md)
- [N421: A cascade deleted mirrored rows for good, and the mirror said that it was current](N421-cascade-takes-mirrored-rows.md)
- [N430: The mirror kept the column type of a release that never became active](N430-mirror-keeps-a-canarys-type.md)
- [N432: The mirror refused a reordering of over 1,024 rows for good](N432-mirror-refuses-a-permutation.md)
- [N563: A mirrored column that was dropped and added again stayed empty](N563-column-added-again.md)
- [N564: Two rows that swapped values under a unique index were refused for good](N564-rows-swap-under-a-unique-index.md)
- [N802: A user's `not null default 0` ended the mirror](N802-mirror-ends-on-a-users-default.md)
- [N803: A user's trigger had rows refused for good, and a rule ended the mirror](N803-mirror-refuses-a-users-trigger.md)
- [N805: A restore with `--disable-triggers` brought revoked rows back](N805-restore-with-triggers-disabled.md)
- [N2002: The mirror takes over the tables of another cluster of the same name, and deletes their rows](N2002-mirror-takes-a-namesakes-tables.md)
- [N2003: The mirror says "caught up" over an unlogged table that a crash has emptied](N2003-mirror-current-over-an-empty-table.md)
- [K143: Epochs run out after 260,000 revocations](K143-epochs-run-out.md)
- [An adjustment netted one order's charge against another's](N1201-adjustment-nets-two-orders.md)
- [`send` paid a payee that was never shown](N1212-send-to-an-unseen-payee.md)
- [A release outlasted a later repair](N1214-release-outlasts-a-repair.md)
- [A wrong payee that was left was no debt](N1219-wrong-payee-is-no-debt.md)
- [N1401: `lastval()` gave Unpick's number, so a line committed under another order](N1401-lastval.md)
- [N1402: An undo wrote a document into its checksum's column](N1402-digest-in-band.md)
- [N1403: Adds were lost where a value was null](N1403-adds-to-null.md)
- [N1404: A kept upsert lost a value that the agent had set too](N1404-kept-upsert.md)
- [N1405: An undo got a duplicate past a deferrable constraint](N1405-deferrable-unique.md)
- [N1406: A failover lost an undo, and the adapter went on](N1406-failover-loses-undo.md)
- [N1407: Behind a pooler, other clients' foreign keys were off](N1407-pooler.md)
- [N1408: A large sum, a long number, a large delete or one byte stopped the adapter for good](N1408-one-transaction-stops-adapter.md)
- [N1409: A publication for all tables, or a foreign key to a partitioned table, stopped the adapter](N1409-publication-and-partitions.md)
- [N1410: A revoked role wrote to excluded tables](N1410-excluded-tables.md)
- [N1411: A trial's adapter lifted a cluster's blocks](N1411-another-cluster.md)
- [N1412: `--since` missed work of a database whose clock was ahead](N1412-databases-clock.md)
- [N1413: Work under a wrong parent row stood unasked](N1413-wrong-parents.md)
- [N1414: A stale save brought an earlier wrong value back unasked](N1414-stale-save.md)
- [N1415: An undo never got hot rows, or those that the revoked role had locked](N1415-undo-never-gets-locks.md)
- [N1416: An undo that swapped unique values was refused](N1416-unique-swap.md)
- [N1417: An undo could not run a table's functions](N1417-search-path.md)
- [N1418: Keys that shifted in one statement were recorded in the wrong order](N1418-shifted-keys.md)
- [N1419: After `pg_restore`, a dropped table shadowed a live one](N1419-dropped-table.md)
- [N1420: After `ALTER TYPE`, every write was `wrong-row`](N1420-alter-type.md)
- [N1421: The list of readers omitted those of views and partitioned tables](N1421-readers.md)
- [N1422: Plans and histories showed null, and long numbers, as 0](N1422-null-shown-as-zero.md)
- [N1423: `attach remove` failed with 5,001 tables](N1423-remove-many-tables.md)
- [N1601: One revocation of 1,000 names killed nodes](N1601-wide-revocation-kills-nodes.md)
- [N2005: An `attach remove` that failed left tables unrecorded and unblocked](N2005-failed-remove.md)
- [N2006: A revoked value stood after `EXECUTE a; EXECUTE b` in one query](N2006-several-executes.md)
- [N2007: An update of 40,000 rows from a list of values took 92 s](N2007-quadratic-update.md)
- [N2008: After a `pg_restore`, the upgrade ended the undos of tables with the users' own types](N2008-upgrade-after-restore.md)
- [N2009: A revoked role wrote to a foreign partition through its parent](N2009-foreign-partition.md)
- [N2010: After a table grew, every write to a column of its row type was `wrong-row`](N2010-row-type.md)
- [N2011: Two migrations at once left a layout that lacked a column, and undos were refused](N2011-overlapping-migrations.md)
- [N2012: A revoked value stood in a column that nobody had assigned](N2012-unassigned-column.md)
- [N2014: The adapter exited instead of upgrading a busy database](N2014-upgrade-under-load.md)
- [N2015: `attach remove` failed after a database was restored](N2015-remove-after-restore.md)
- [N2016: Another cluster lifted the blocks of a database that 0.5.0 had installed](N2016-owner-of-an-old-installation.md)
- [N2017: A `regconfig` or `regclass` column refused its rows' undos](N2017-regconfig.md)
- [N2018: The list of readers omitted a login that reads after `SET ROLE`](N2018-readers-by-set-role.md)
- [N2019: A stale save went unasked after an undo that swapped unique values](N2019-stale-save-after-swap.md)
- [N2288: `keep` loses an assignment of the same value, if its query had several updates](N2288-keep-after-several-updates.md)
- [K140: Writes went unserved when a zone was lost](K140-lost-zone.md)
- [N2060: Three kinds of add were not applied to the right value](N2060-adds-taken-for-sets.md)
- [N2061: A pooled name that needs over 255 characters as `hex:` was not blocked](N2061-long-name-not-blocked.md)
- [N2062: A key whose type is a domain over an enum refused every undo](N2062-domain-over-enum.md)
- [N2091: `restart` started a removed node](N2091-restart-starts-a-removed-node.md)
- [K168: No undo crosses a renamed enum value, or a time when a table was not recorded](K168-generations.md)
- [K206: A refused undo is shown as made (also K124)](K206-refused-undo-shown-as-made.md)
- [K207: A restore that loses a revocation forgets its undos and its block (also K122)](K207-restore-forgets-undos.md)
- [K208: Some foreign keys raised no decision](K208-foreign-keys-unasked.md)
- [K214: A large transaction can be half undone (also K123)](K214-large-transactions.md)
- [K219: Installing again dropped pools and exclusions](K219-second-install.md)
- [N2105: The mirror deletes the rows of a cluster of the same name, if that lists its services in another order or 0.5.0 made the tables](N2105-mirror-takes-a-namesake.md)
- [N2107: In an attached database, a stale save passes unasked if its value came from later adds to a wrong one, or from an undone insert](N2107-stale-saves.md)
- [N2108: Work in an attached database stands unasked if a `char` column refers to a wrong row's `varchar` key](N2108-char-foreign-key.md)
- [N2109: An undo in an attached database is refused if a row passed through a deferrable key that was taken](N2109-taken-deferrable-key.md)
- [N2110: The `history` of one attached field shows an absent row's number as 0](N2110-absent-number-shown-as-zero.md)
- [N2113: A trigger that stamps a foreign key turned an add into a set](N2113-stamped-foreign-key.md)
- [K188: `PlantedFaultTest` takes ports that it has not reserved](K188-test-takes-an-unreserved-port.md)
- [K158: Long values could stop the adapter](K158-report-too-large.md)
- [K159: The mirror ended if a column's type had to change under a view](K159-mirror-stops-under-a-view.md)
- [K234: The mirror said that it was current after its rows were updated or deleted](K234-mirror-misses-changed-rows.md)
- [N2280: Work on a row with no key stood unasked if the agent had set that row back to an earlier state](N2280-keyless-row-set-back.md)
- [N2281: An undo broke a foreign key with a `PERIOD`, on PostgreSQL 18](N2281-temporal-foreign-key.md)
- [N2282: The adapter ran under the database's `transaction_timeout` and `temp_file_limit`](N2282-adapters-limits.md)
- [N2283: An add whose amount was cast to `numeric(10, 2)` was taken for a set](N2283-cast-amount.md)
- [N2284: A kept assignment was lost if it changed nothing, and a trigger stamped a foreign key](N2284-stamped-foreign-key.md)
- [N2285: A database's restore lost a repair's work unasked](N2285-lost-steps.md)
- [N2286: A stale save passed unasked after `{"as": "adds"}`](N2286-stale-save-after-recast.md)
- [N2287: A parent with no key was missed under another spelling, and a reused value led to its former row](N2287-parents-by-value.md)
- [K172: Known issues had no tests, and closed bugs read as open](K172-known-issues-without-tests.md)
- [N2132: Attaching made a delete from a foreign table hit other rows](N2132-foreign-delete-hits-other-rows.md)
- [N2136: A refused undo in a database broke `repair show`](N2136-refused-undo-breaks-the-summary.md)
- [N2137: An application's trigger that wrote to its own table made undos fail](N2137-triggers-misorder-changes.md)
- [N2138: A deferrable key put two transactions in the wrong order](N2138-deferrable-key-misorders-transactions.md)
- [N2580: Work in a partition stood unasked under a wrong parent](N2580-partition-follows-no-foreign-key.md)
- [N2581: An agent's duplicate row outlived its undo](N2581-duplicate-survives-its-undo.md)
- [N2582: A migration before the report hid a wrong parent](N2582-migration-hides-a-wrong-parent.md)
- [N2583: An add through a view with its table's name counted as blind](N2583-view-with-its-tables-name.md)
- [N2670: A new partition stalled writers](N2670-new-partition-stalls-writers.md)
- [N2671: An unused view made plain adds await decisions](N2671-unused-view-makes-adds-asked.md)
- [N2584: A dropped column kept its row wrong for good](N2584-dropped-column-keeps-parent-wrong.md)
- [N2587: In a table with no key, a stale save or a fix by hand is not asked about](N2587-no-key-no-question.md)
- [N2139: The mirror left its triggers off](N2139-mirror-leaves-triggers-off.md)
- [N2140: The manual's step overwrote a joined node's file](N2140-manual-overwrites-a-joined-file.md)
- [N2683: `attach remove` fails on a table name with no UTF-8 form (open)](N2683-remove-fails-on-a-legacy-name.md)
- [N2684: Old copies in a table with no key raise needless decisions (open)](N2684-old-copies-are-each-asked.md)
- [The mirror said that it was current after its own write had set off a change to another row](mirror-misses-a-triggers-other-rows.md)

## Backup, restores and lost history

- [A fee with too few approvals, and an expired call that runs again](a-fee-and-an-expired-call.md)
- [N4: A resume let a stale survivor lead alone](N4-stale-survivor-wins.md)
- [N5: A resume let the empty newcomer win](N5-empty-newcomer-wins.md)
- [N7: A resume accepted nodes that were up](N7-resume-accepts-running-nodes.md)
- [N10: Two saves of the cluster file emptied a group](N10-placement-in-two-saves.md)
- [N12: After a resume, new calls were dropped or never ran](N12-calls-after-a-resume.md)
- [N13: After the coordinator was resumed, a new revocation blocked nobody](N13-revocations-after-a-resume.md)
- [N14: A restore from one node's folder lost calls](N14-restore-from-one-folder.md)
- [N15: After a restore, receipts from the forgotten history passed unchecked](N15-receipts-from-a-forgotten-history.md)
- [N19: A resume ignored a node that was no longer placed](N19-resume-ignores-a-node.md)
- [N148: `down` said that no node was running while one took writes](N148-down-misses-running-nodes.md)
- [N150: A resume right after the loss did nothing](N150-resume-comes-too-soon.md)
- [N151: A partition that went back to before a repair's end stayed unrepaired](N151-a-partition-loses-a-repair.md)
- [N161: After a caller was resumed, calls that it had held ran twice](N161-held-calls-run-twice.md)
- [N162: A resumed callee fetched calls that a repair had undone](N162-fetched-calls-ignore-repairs.md)
- [N163: A resumed callee paid again for each call that it fetched](N163-fetched-calls-pay-again.md)
- [N164: A resume of the coordinator sent a withheld repair's effects](N164-resume-releases-withheld-effects.md)
- [N165: A plan that was open while its callee was resumed never ended](N165-plan-across-a-resume-never-ends.md)
- [N167: A plan that was open while its caller was resumed left the revoked price](N167-plan-across-a-resume-keeps-a-price.md)
- [N168: A resumed caller whose positions were ahead of its clock used some again](N168-positions-used-again.md)
- [N322: A resumed partition that had published all of its part refunded twice](N322-a-finished-part-refunds-twice.md)
- [N324: A partition that lost a stop sent the withheld effects](N324-a-lost-stop-sends-withheld-effects.md)
- [N325: A redo of several repairs misses an effect that left between them](N325-a-redo-nets-a-sent-refund-away.md)
- [N326: A slow clock put its successor's positions minutes ahead](N326-a-slow-clock-puts-positions-ahead.md)
- [N402: A redo of two revocations brings the revoked price back](N402-redo-brings-a-revoked-price-back.md)
- [N410: After a resume, a revocation leaves the agent's price in what had read it](N410-revocation-after-a-lost-write.md)
- [N414: After the coordinator is resumed, an applied repair shows as a plan](N414-applied-plan-is-a-plan-again.md)
- [N441: A resumed ledger loses postings for good](N441-resumed-ledger-loses-postings.md)
- [N443: What looked up a lost write keeps its value](N443-look-ups-of-a-lost-write.md)
- [N445: A resume sent again what was due on the surviving replica](N445-resume-resends-what-was-due.md)
- [N446: A restore from one folder lost postings](N446-going-on-from-a-minority.md)
- [N447: A repair that a replica missed before the upgrade is not done again](N447-repair-lost-before-the-upgrade.md)
- [N450: A refund goes under a key that a lost repair had used](N450-refund-under-a-lost-key.md)
- [N452: A redo leaves wrong values when the coordinator and partitions went back by different amounts](N452-two-takeovers.md)
- [N453: A lost order that is given again sends its refunds a second time](N453-lost-order-given-again-refunds-twice.md)
- [N462: After two resumes, a backlog of calls pays twice](N462-backlog-of-calls-pays-twice.md)
- [N463: A posting that was open at a resume ran as for the first time](N463-open-posting-pays-twice.md)
- [N465: A redo repairs honest readers back to an old value](N465-honest-readers-are-repaired.md)
- [N466: A restore from one folder still loses postings](N466-restore-still-loses-postings.md)
- [N467: Postings that a replica missed before the upgrade are lost at a resume after it](N467-postings-lost-before-the-upgrade.md)
- [N488: A redo dropped a fact's `replace` if a later repair had asked about any action of its handler](N488-redo-drops-a-replace.md)
- [N508: A folder of another history was taken for an old one](N508-a-folder-of-another-history.md)
- [N509: `replica resume --gone` started a group empty](N509-gone-starts-a-lost-group-empty.md)
- [N544: A restore into standing tables brought back rows that a repair had removed](N544-restore-into-standing-tables.md)
- [N601: A partition that went back forgot who had read it](N601-a-lost-reader.md)
- [N605: A resume takes a node that has just started for one that is down](N605-resume-misses-a-node-that-has-just-started.md)
- [N822: A folder whose forgotten history had a resume won](N822-a-forgotten-resume-wins.md)
- [N823: A later repair replays the reader of a lost write, unasked](N823-later-repair-replays-a-lost-read.md)
- [N825: A kept reader of a lost write is out of reach when its writer is revoked](N825-kept-reader-outlasts-its-writer.md)
- [K4: A node that was declared gone came back and won](K4-gone-node-returns.md)
- [K7: A resume was missing from the audit trail](K7-resume-leaves-no-audit-entry.md)
- [K30: A revoked operator could force a resume](K30-revoked-operator-resumes.md)
- [K144: A lost epoch stays open in a partition](K144-stray-epoch.md)
- [N1301: another or an emptied cluster took the backup over](N1301-stranger-takes-backup-over.md)
- [N1302: a backup with a hole was called healthy](N1302-late-mount-leaves-hole.md)
- [N1303: one false 404 made all earlier times unrestorable](N1303-one-404-drops-earlier-times.md)
- [N1304: a wrong clock pruned the whole backup](N1304-wrong-clock-prunes-backup.md)
- [N1305: one fast clock moved `restore --at` into the past](N1305-fast-clock-shifts-restore.md)
- [N1306: a missing head made `restore` go back in silence](N1306-missing-head-restores-old-time.md)
- [N1307: a lost revocation was offered without its range and filter](N1307-restore-widens-revocation.md)
- [N1309: a loss that only a peer showed put nothing in doubt](N1309-loss-shown-by-peer-pays-again.md)
- [N1313: a second restore issued serial numbers again](N1313-second-restore-repeats-serials.md)
- [N1314: a restore mistook the release of a time that was uploaded late](N1314-restore-mistakes-release.md)
- [N1315: a revocation that was applied again stayed listed as lost](N1315-applied-plan-stays-lost.md)
- [N1316: after a restore, a replaced machine could not link](N1316-restored-cluster-refuses-new-machine.md)
- [N1317: one stalled https upload stopped the backup](N1317-stalled-tls-upload-stops-backup.md)
- [N1318: a stray file stopped the backup](N1318-stray-file-stops-backup.md)
- [N2021: after a fast clock was set right, a restore lost the later writes](N2021-clock-set-back-loses-writes.md)
- [N2022: a short unmount dropped all earlier times](N2022-short-unmount-drops-earlier-times.md)
- [N2023: one start with a slow clock made --at give a later state](N2023-slow-start-hides-earlier-times.md)
- [N2024: with one slow clock and one node down, --at had later writes](N2024-one-slow-clock-restores-later-writes.md)
- [N2025: a clock that went ahead while the store was away shifted --at](N2025-fast-clock-in-store-outage.md)
- [N2026: one order cleared a principal's other lost revocations](N2026-one-order-clears-other-lost-revocations.md)
- [N2274: Reading again does not end a refusal for a write's stale answer](N2274-stale-answer-to-a-write.md)
- [N2263: Of three equal reads, a wrong second one was not cited](N2263-run-of-equal-reads.md)
- [N2267: A stale answer could not be asked for again](N2267-query-refused-by-bundling.md)
- [N2260: The rejection of a write has no receipt](N2260-rejected-write-has-no-receipt.md)
- [K107: times that rest on a lost or rotten object stayed listed](K107-broken-times-stay-listed.md)
- [K109: a reinstated action ran without the lost write that it had read](K109-reinstated-reader-of-a-lost-write.md)
- [K201: a restore let revoked agents write again](K201-restore-unblocks-revoked-agents.md)
- [K209: closing the question about a loss let a retry pay twice](K209-closed-loss-lets-retry-pay-twice.md)
- [K212: After a restore, MCP agents wrote without their earlier reads](K212-restore-drops-agents-reads.md)
- [K215: A forked group acknowledges writes that the choice destroys](K215-forked-group-serves-on.md)
- [K216: a restore drill harmed the real cluster](K216-drill-harms-real-cluster.md)
- [K217: the backup gave webhooks' secrets away](K217-backup-gives-secrets-away.md)
- [N2100: A second restore blocks a reinstated agent, and advises a revocation that undoes its sound work](N2100-second-restore-blocks.md)
- [N2101: A restore lists no lost answer about an outside effect, and no removal of a webhook. A payment that was made by hand can then leave again](N2101-lost-answers-unlisted.md)
- [N2102: `restore status` prints a revocation that an unblocking had ended with no `--until`, which would undo later work](N2102-ended-revocation-widened.md)
- [N2103: After one object of the oldest hour was missing, `restore` refuses that hour's earlier times](N2103-sweep-refuses-sound-times.md)
- [N2104: After a drill with the real cluster file and secrets, a real node with a new disk cannot link](N2104-drill-shuts-out-a-node.md)
- [N2115: A resume just after the nodes started was acknowledged, and did nothing](N2115-early-resume-is-forgotten.md)
- [N2120: A group waited for a dead node that no resume could name](N2120-resume-cannot-name-a-bystander.md)
- [N2122: `resume --start-empty` could found a group twice](N2122-empty-start-founds-two-groups.md)
- [N2129: A backup joined two histories of a group that was put back from copies](N2129-backup-joins-two-histories.md)
- [K106: one group's outage kept all later writes out of a restore](K106-one-outage-stops-the-backup.md)
- [K120: after `replica choose`, an order of the losing side stood](K120-losers-orders-stand.md)
- [N2240: two clusters could both claim a store that has no conditional put](N2240-claim-without-conditional-put.md)
- [N2242: the sweep left times listed whose snapshot was missing](N2242-sweep-misses-times.md)
- [N2243: a restore to different times forgot an answer, and hid a revocation](N2243-uneven-restore-loses-orders.md)
- [N2244: a node that restarted while the coordinator was down uploaded nothing](N2244-no-upload-without-coordinator.md)
- [N2245: a restore passed over the newest incarnation in silence](N2245-restore-skips-newest-incarnation.md)
- [N2246: a listed time lacked a part of a log](N2246-listed-time-lacks-a-log.md)
- [N2364: a restore left a whole service empty](N2364-restore-drops-a-service.md)
- [N2402: Following the runbook after a loss could leave an order unpaid](N2402-runbook-can-drop-a-payment.md)
- [K321: What the simulator and the fault runs never meet (also K322 and K173)](K321-what-the-random-checks-never-meet.md)
- [N2144: `lab faults --restores` could wait for ever](N2144-restore-run-waits-for-ever.md)
- [N2550: after a loss, a new step left under the key of a lost one](N2550-new-step-repeats-a-lost-key.md)
- [N2551: a restore started a service as new, which paid twice](N2551-restore-starts-a-service-as-new.md)
- [N2552: a restore paid again at the provider that a deployment had replaced](N2552-restore-pays-at-both-providers.md)
- [N2553: a restore with a used ticket forgot revocations](N2553-used-ticket-forgets-revocations.md)
- [N2145: A share that was mounted in the middle of a round left a hole](N2145-mount-in-the-middle-of-a-round.md)
- [N2610: A restore took the history of nodes that a resume had left out](N2610-left-out-nodes-spoil-the-backup.md)
- [N2146: A run of restores could end with no verdict](N2146-restore-run-gives-no-verdict.md)
- [N2522: A resumed partition served a blocked agent](N2522-resumed-partition-serves-a-blocked-agent.md)
- [N2525: Readers of writes that a loss had left awaited `read-lost`](N2525-needless-read-lost.md)
- [N2633: A stale bundle could block a session for good](N2633-stale-bundle-blocks-a-session.md)
- [N2555: backup status said that nothing could be restored, though something could](N2555-status-says-nothing-can-be-restored.md)
- [A lost repair's compensation waited for ever](claim-of-a-discarded-number.md)
- [A second loss paid twice](second-loss-hides-the-first.md)

## Replicas, disks and moves

- [A resume that was ordered twice forked its group](repeated-resume-forks-a-group.md)
- [N1: One lost disk during a move founded the group anew](N1-lost-disk-in-a-move.md)
- [N2: A wiped replica elected a lagging one](N2-wiped-replica-elects-a-laggard.md)
- [N3: An old folder at its earlier path was trusted](N3-old-folder-is-trusted.md)
- [N6: The leader was invisible when the kept node died](N6-leader-is-invisible.md)
- [N8: The only copy was deleted over one byte](N8-only-copy-is-deleted.md)
- [N9: Damaged logs were cut silently](N9-damaged-logs-are-cut.md)
- [N11: Setting processPerReplica started an empty cluster](N11-process-per-replica-starts-empty.md)
- [N17: A leader whose disk hung was never replaced](N17-leader-with-a-hung-disk.md)
- [N18: A leader that nobody could connect to kept leading](N18-leader-nobody-can-reach.md)
- [N20: A disk from before a move stayed unproven](N20-old-disk-stays-unproven.md)
- [N21: A slow move failed on its own retry](N21-slow-move-fails.md)
- [N22: A move removed the old replica too early](N22-newcomer-votes-too-early.md)
- [N83: A rolling restart with a misplaced field took its partition down](N83-restart-with-a-misplaced-field.md)
- [N84: A rolling restart could not add a service](N84-restart-cannot-add-a-service.md)
- [N89: A rotten release spread to every new disk](N89-damaged-release-spreads.md)
- [N92: SIGTERM did not end a node whose disk hung](N92-sigterm-with-a-hung-disk.md)
- [N103: A legal row of 15.7 MB could be read only at its leader's node](N103-large-row-only-at-its-leader.md)
- [N112: One dead node killed a second](N112-cached-entries-fill-the-heap.md)
- [N112: Light traffic alone could fill a node that has many replicas](N112-small-entries-fill-the-heap.md)
- [N113: A plan across 50 services put every node in a crash loop](N113-plan-across-fifty-services.md)
- [N115: One broken link between two leaders stopped calls, blocks and repairs](N115-one-broken-link.md)
- [N143: A move with processPerReplica could not finish](N143-move-with-a-process-per-replica.md)
- [N144: A node that missed two moves never started again](N144-node-misses-two-moves.md)
- [N145: The daily check never read the log](N145-daily-check-skips-the-log.md)
- [N205: A leader that woke from a pause finished mails that had been left](N205-paused-leader-sends-mail.md)
- [N301: A rotten file got a valid checksum, and was copied to every new disk](N301-rot-gets-a-valid-checksum.md)
- [N302: A node whose log was on its hung disk said for good that it led](N302-a-hung-log-stops-the-event-loop.md)
- [N303: A bad sector in the shared log failed every replica of its node](N303-a-bad-sector-in-the-shared-log.md)
- [N304: Expired history freed no disk until the next snapshot](N304-expiry-frees-no-disk.md)
- [N361: After every machine had rebooted, a node's old machine was trusted again](N361-serials-restart-after-a-power-cut.md)
- [N362: One rotten bit in RocksDB's manifest lost rows on every replica](N362-a-rotten-manifest-gets-a-valid-checksum.md)
- [N364: A machine that was left before the upgrade was trusted after it](N364-old-marks-have-no-serial.md)
- [N501: A lone voter led without proving its disk](N501-a-lone-voter-passes-the-gate.md)
- [N504: A machine that had been replaced under the same name could lead](N504-two-machines-with-one-name.md)
- [N505: One disk error made a kept release unloadable until a restart](N505-a-release-stays-unloadable.md)
- [N507: `replica move` took a handover for a misplaced group](N507-a-handover-is-taken-for-a-move.md)
- [N510: A move could leave old releases behind](N510-a-move-leaves-old-releases-behind.md)
- [N821: Two forgotten folders deposed a sound group](N821-a-placement-deposes-a-sound-group.md)
- [K10: With a slow clock, a write after a narrowed revocation stood](K10-slow-clock-slip.md)
- [K11: With a fast clock and a restart, a narrowed revocation undid sound work](K11-fast-clock-after-restart.md)
- [K34: A busy key's draft put every node in a crash loop](K34-busy-key-fills-the-heap.md)
- [K37: One name stuck every replica](K37-unmetered-patterns.md)
- [K39: A replica with a bad sector was never rebuilt](K39-bad-sector.md)
- [A full disk was taken for damage](full-disk-taken-for-damage.md)
- [N1001: Drained nodes with new disks founded a second cluster](N1001-drained-nodes-found-a-cluster.md)
- [N1002: A group that had lost its disks started empty, and reported no loss](N1002-lost-disks-start-empty.md)
- [N1003: Removing nodes took away every copy of a service](N1003-remove-loses-a-service.md)
- [N1004: A dead node and one new or old disk elected an old log](N1004-dead-node-and-new-disk.md)
- [N1005: A drain said "drained" of nodes that were still a majority](N1005-drain-ends-early.md)
- [N1006: Nodes that a resume had left out served their old history](N1006-gone-nodes-serve-again.md)
- [N1010: An old order about nodes ran again when a paused node woke](N1010-node-order-runs-twice.md)
- [N1011: A deployment that killed a node went on to the next](N1011-deployment-kills-node-after-node.md)
- [N1013: A new service waited for a node that had been removed](N1013-new-service-waits-for-a-removed-node.md)
- [N1015: A joined node never learnt of a new peer port](N1015-joined-node-misses-a-peer-port.md)
- [N1016: A drain waited for ever if only a dead node was free](N1016-drain-onto-a-dead-node.md)
- [N1508: A decision that was refused as overloaded was carried out](N1508-overloaded-decision-runs.md)
- [N1603: Large forwarded edits killed a partition's nodes](N1603-edits-are-not-weighed.md)
- [K163: Disks could grow without limit](K163-disks-grow.md)
- [N2090: One machine's edit withdrew a deployment for all](N2090-one-edit-withdraws-a-deployment.md)
- [K101, K102, K104, K105, K210 and K227: What replicas cannot tell apart](K101-rollbacks-that-nobody-sees.md)
- [K103: A folder from before 0.4.0 passes for any history](K103-folder-without-reigns.md)
- [K156: A group halted if its newcomer died during healing](K156-newcomer-dies-while-healing.md)
- [K164: A node with a slow disk keeps its leaderships](K164-slow-disk-keeps-the-lead.md)
- [`--max` missed a worth that was deployed after the draft](K225-limit-misses-an-older-plan.md)
- [K157: A refill installed a file that was damaged after its check](K157-staged-file-rots.md)
- [N2123: Nodes with new disks never learnt of a joined node that had the data](N2123-new-disks-miss-a-joined-node.md)
- [N2611: After `replica choose`, a repeated request paid twice](N2611-dropped-request-pays-twice.md)
- [N2613: `replica dropped` left out orders, and what repairs had sent](N2613-dropped-omits-repairs.md)

## Deployments and upgrades

- [N58: A new field was written before its release was active](N58-field-before-activation.md)
- [N61: Copying a new jar over the old broke the running release](N61-jar-overwritten.md)
- [N139: A repair's effects vanished from its listing with their service's last kind](N139-last-kind-hides-listing.md)
- [N209: A patch that added a member to a payload could send no correction](N209-patch-adds-a-member.md)
- [N211: The check of keys refused a rollback](N211-key-check-refuses-rollback.md)
- [N305: A release that never became active took its new field's place for good](N305-inactive-release-takes-a-field.md)
- [N503: The upgrade from 0.3.0 converted every decision in one batch](N503-verdicts-converted-in-one-batch.md)
- [K6: Another request under a used key was acknowledged and not saved](K6-key-collision.md)
- [K14: Hidden state gave a wrong repair](K14-hidden-state.md)
- [K21: Rejections and patches miss work done on a wrong value](K21-work-that-escapes-repair.md)
- [K57: The upgrade check had no recorded pass](K57-the-upgrade-check-had-no-pass.md)
- [N1114: A discarded patch stays in force](N1114-discarded-patch-stays.md)
- [N1007: Copying the cluster file brought old code back](N1007-copied-file-undoes-a-deployment.md)
- [N1008: A node with a new disk led with what it had before a deployment](N1008-new-disk-runs-old-deployment.md)
- [N1009: A refused deployment went live at the next restarts](N1009-refused-deployment-goes-live.md)
- [N1012: A failed deployment that added a service could not be rolled back](N1012-no-rollback-of-a-new-service.md)
- [N1014: The fix for a hung handler could not be deployed](N1014-stuck-node-cannot-take-a-fix.md)
- [N1017: `up` started a removed node, and a deployment then exited 1](N1017-up-starts-a-removed-node.md)
- [N1019: `node join` ignored corrected options](N1019-join-ignores-options.md)
- [N1324: after an upgrade from 0.3.0, sound work awaited maybe-slipped](N1324-upgrade-doubts-sound-work.md)
- [N2092: A refusal of a deployment outlived its node](N2092-refusal-outlives-its-node.md)
- [N2093: Rolling back a new service left nodes that could not start](N2093-rollback-stops-nodes-starting.md)
- [N2094: A copied cluster file brought an old jar back, if a new one was listed first](N2094-shifted-jar-undoes-a-deployment.md)
- [A revoked operator's other orders stood, unlisted](K213-revoked-operators-orders-stand.md)
- [N2116: A new disk brought back a deployment that the machines' files had replaced](N2116-new-disk-revives-a-deployment.md)
- [N2117: A stale cluster file undid a deployment on the machine that had made it](N2117-deploying-machine-goes-back.md)
- [N2118: Nodes that a resume had left out brought an old deployment back](N2118-returning-nodes-bring-an-old-topology.md)
- [N2119: A node that was away for a deployment sent effects to the replaced provider](N2119-returning-node-leads-too-soon.md)
- [N2121: A cluster file that was copied during the upgrade undid a deployment](N2121-copied-file-at-the-upgrade.md)
- [N2124: A refused deployment let a halted one go on](N2124-refused-proposal-restarts-a-rollout.md)
- [N2125: An edit to one key of a connector or a jar took back a deployed change to another](N2125-edit-takes-back-another-key.md)
- [N2126: A rolled-back service could misroute writes, stop nodes, or run unlisted](N2126-rolled-back-services.md)
- [N2127: A stale file could bring back an earlier deployment, or drop an added setting](N2127-stale-files-again.md)
- [N2128: A deployment that a node had missed replaces later files](N2128-missed-deployment-beats-later-files.md)
- [K176: A node once hung at its first start](K176-node-hung-at-its-first-start.md)
- [K318: the upgrade check could pass with nothing in flight](K318-upgrade-check-had-few-orders.md)
- [N2241: a restore brought back the connector that a deployment had replaced](N2241-restore-brings-back-old-connector.md)
- [N2133: A node that was down during a rollback never started again](N2133-node-away-in-a-rollback.md)
- [N2134: After a restore, an emptied node paid the provider that a deployment had replaced](N2134-restore-forgets-the-deployment.md)
- [N2135: A rolled-back service broke `verify --from`, a second rollback, and a copied file](N2135-rolled-back-service-leaves-traps.md)
- [N2147: `deploy` exited 0 though it had stopped a service](N2147-deploy-succeeds-though-a-service-stops.md)

## Sign-on, tokens and approvals

- [N70: A grant outlived the key of the token that asked for it](N70-grant-outlives-its-key.md)
- [N146: Certificates expired unannounced, and a restart could not take up new ones](N146-certificates-expire-unannounced.md)
- [N147: A node on a new host kept the certificate of its old one](N147-new-host-keeps-old-certificate.md)
- [N149: Retiring a key as root left it in force](N149-retire-key-as-root.md)
- [N225: Two grants under one key shared an id, so revoking one undid the other's work](N225-grants-share-an-id.md)
- [N363: A cluster that `up` had made was still founded twice](N363-founded-twice-without-founders.md)
- [N365: A renewal by root left nodes that could not start](N365-founders-unreadable.md)
- [N448: One rotten bit in a small file kept a node from starting](N448-a-rotten-note-stops-a-node.md)
- [N502: Nothing watched the certificate authority's expiry](N502-the-authority-expires-unwatched.md)
- [K33: A node that started on a slow clock accepted expired tokens](K33-expired-tokens-on-a-slow-node.md)
- [Approvals of refunds let charges leave](N1209-approval-moves-other-money.md)
- [An old answer seconded another step](N1215-old-word-seconds-another-step.md)
- [A revoked operator's answers about outside effects stood, unlisted](N1217-revoked-operators-answers-stand.md)
- [The first of two answers was on no record](N1223-first-word-off-the-record.md)
- [N1504: Another application's token was an operator's](N1504-other-applications-token.md)
- [N1505: One account was two people](N1505-one-account-two-people.md)
- [N1507: A grant outlived the provider's retired key](N1507-grant-outlives-providers-key.md)
- [N1516: Sign-on failed with ordinary providers](N1516-ordinary-providers-fail.md)
- [N1610: An agent that flooded under its grants was never throttled](N1610-flood-under-grants.md)
- [N2043: An account could have two names, and a name two accounts](N2043-accounts-and-names.md)
- [K137: A node with a wrong clock judged tokens by it](K137-wrong-clock-judges-tokens.md)
- [N2271: Another application's token gave orders, if it had no `azp`](N2271-other-apps-token-without-azp.md)
- [N2272: Agents' tokens that followed 0.5.0's manual were refused](N2272-agents-refused-after-upgrade.md)
- [N2273: A revoked person came back when the provider got another address](N2273-issuer-moves.md)
- [An answer with no `seen` seconded one about a later payment](N2070-old-word-without-seen.md)
- [Answers with and without `seen` never agreed](N2079-two-words-never-agree.md)
- [N2095: A first `up` waited if a node was renamed after `secrets create`](N2095-first-start-after-an-edit.md)
- [Operators were told misleading things](K131-misleading-words.md)
- [One operator could take back what two had applied](K138-one-operator-stops-what-two-applied.md)
- [One operator passed `secondApproval` in pieces](K226-policy-passed-in-pieces.md)
- [N2226: A limit that was given after `done` was ignored](N2226-limit-after-done.md)
- [N2585: A mistaken `differsFrom` or `sameAs` could not be corrected](N2585-mistake-about-an-issuer-sticks.md)
- [N2344: A lower limit after `done` was refused, though nothing had left](N2344-lower-limit-refused.md)
- [N2382: A person's first sign-on can take an agent's name](N2382-person-takes-an-agents-name.md)
- [N2680: A wrong `sameAs` could not be corrected after an earlier move of issuer](N2680-correction-after-two-moves.md)

## Commands, clients and the console

- [N52: A deeply nested value could not be read back](N52-deep-values.md)
- [N80: `import` passed its check, and then loaded half of a file](N80-import-half-loads.md)
- [N81: `import` refused two of Unpick's own exports](N81-export-does-not-import.md)
- [N82: An amendment's CSV read cells as JSON](N82-amendment-cells.md)
- [N85: The console and the listings said untrue things, and lost some orders](N85-console-says-untrue-things.md)
- [N90: With one clock fast, an export up to a time left actions out](N90-export-until-omits-actions.md)
- [N105: A write that the client reported as `revoked` was saved afterwards](N105-revoked-was-called-final.md)
- [N127: A session's second save was acknowledged and not saved](N127-second-save-is-dropped.md)
- [N128: Reading a field again made a session forget its first read](N128-reread-drops-citation.md)
- [N142: Two exports of one name spoilt each other](N142-two-exports-one-file.md)
- [N152: A legal batch deposed its leaders](N152-batch-deposes-leaders.md)
- [N222: A save took back the session's own set](N222-save-takes-back-a-set.md)
- [N223: A session that reread one row could not write after 256 rounds](N223-session-stops-at-256-reads.md)
- [N224: A second import put back a field that a person had cleared](N224-import-refills-a-field.md)
- [N229: Reading again did not mend a session after a stale receipt](N229-reading-again-stays-stale.md)
- [N281: After a key rotation the command line stopped citing its reads](N281-key-rotation-drops-reads.md)
- [N283: The console's amendment pinned every member of an input](N283-console-pins-a-whole-input.md)
- [N290: After a caller's timeout, a session's next save was acknowledged and not saved](N290-timed-out-save-hides-the-next.md)
- [N291: Asking a handler again did not mend a session after a stale receipt](N291-asking-again-stays-stale.md)
- [N383: The answer to a save spoilt a newer read of its row](N383-late-answer-spoils-a-newer-read.md)
- [N422: After a save, reading one field again was ignored](N422-reread-field-after-a-save.md)
- [N423: A save under a new key was taken for a repeat](N423-new-key-taken-for-a-repeat.md)
- [N424: The console's "Replace all" gave every action the example's whole list](N424-console-copies-a-list.md)
- [N425: The console's amendment pinned a whole list](N425-console-pins-a-list.md)
- [N506: Closing a client hung after a TLS handshake was given up](N506-closing-a-client-hangs.md)
- [N543: The console could not say where an effect had gone, or what its receiver had answered](N543-console-cannot-name-a-receiver.md)
- [N565: Repeating an older save's key hid a later save](N565-repeat-of-an-older-save.md)
- [N807: The console turned a deleted member inside a list into null](N807-console-keeps-a-deleted-member.md)
- [K29: Unread streams with no token filled the heap](K29-unread-streams-fill-the-heap.md)
- [N2001: An acknowledged `save` writes nothing, if its session saw the row deleted and then inserted it anew](N2001-save-after-a-new-row.md)
- [N2004: `import` exits 0 with wrong rows: from joined exports, a key such as `4E+12`, a quoted comma in a header, or a byte order mark that contradicts `--encoding`](N2004-import-misreads-files.md)
- [N1020: The start cache crashed a node on a lesser processor](N1020-start-cache-on-another-processor.md)
- [N1501: A null or rejected query had no receipt](N1501-empty-answers-are-not-cited.md)
- [N1502: Any MCP read dropped a stale one](N1502-any-read-drops-a-stale-one.md)
- [N1503: A wrong read was forgotten when its value came again](N1503-repeated-value-drops-a-read.md)
- [N1506: A later revocation in the console blocked nobody](N1506-console-repeats-an-old-revocation.md)
- [N1509: The console lost a change, and told untruths](N1509-console-untruths.md)
- [N1510: After a rollback, an MCP agent could write to no service](N1510-mcp-stuck-after-rollback.md)
- [N1511: An MCP agent with no table could not get out of `stale-receipt`](N1511-mcp-agent-stays-stale.md)
- [N1512: An edit refused `2.0` for an integer](N1512-edit-refuses-whole-decimal.md)
- [N1513: Python's `operator.decide` silently answered part of a group](N1513-python-decides-part.md)
- [N1515: A bundle ignores `independent`](N1515-bundle-ignores-independent.md)
- [N1604: Small MCP writes filled the heap](N1604-mcp-writes-fill-the-heap.md)
- [N1609: An MCP flood was never throttled](N1609-mcp-flood-is-not-throttled.md)
- [N2040: An MCP agent stayed stale once a repair removed a row](N2040-mcp-stuck-after-row-is-undone.md)
- [N2041: MCP reads filled the heap](N2041-mcp-reads-fill-the-heap.md)
- [N2042: One task's writes to a dead service blocked all MCP writes](N2042-mcp-outage-blocks-others.md)
- [N2045: An old refusal dropped a sound read](N2045-old-refusal-drops-sound-read.md)
- [N2047: Polling a row made an MCP task stale](N2047-mcp-polling-is-stale.md)
- [N2048: After a rejected query, writes needed its service](N2048-rejected-query-needs-its-source.md)
- [N2275: A task that has read a service often needs it for every write](N2275-bundle-in-a-dead-service.md)
- [K170: Three small faults at the edges](K170-handshakes-and-tool-names.md)
- [N2262: A repeated insert made a save overwrite others' fields](N2262-repeated-insert-makes-save-overwrite.md)
- [N2264: A command lost a read that another was marking](N2264-parallel-commands-lose-a-read.md)
- [N2265: On a full disk the command line saved a write without its read](N2265-full-disk-saves-uncited.md)
- [N2266: Repeating a read that 0.5.0's command line had made did not drop it](N2266-old-read-is-never-dropped.md)
- [N2268: One agent's reads of a dead service held up another's of a healthy one](N2268-outage-blocks-others-reads.md)
- [N2269: After a rollback, an MCP agent could not read a row again whole](N2269-mcp-stuck-after-field-rollback.md)
- [N2270: An unverified email signed on](N2270-unverified-email-in-userinfo.md)
- [K125: A session silently stopped citing a value after 23 hours](K125-session-forgets-old-values.md)
- [N2261: A daily job was refused for the reads of its last run](N2261-daily-job-is-refused.md)
- [K135: A stranger could use up a node's sockets](K135-strangers-use-up-sockets.md)
- [K205: The command line saved writes without their citations](K205-command-line-drops-reads.md)
- [An effect that was left wrong counted only as `re-executed`](K224-left-counts-as-repaired.md)
- [N2106: `import` takes a joined file's second header for a row if it differs from the first, and takes the rounded key `4.01235e+12`](N2106-import-of-joined-files.md)
- [N2114: An inch mark in a header made `import` trim spaces](N2114-inch-mark.md)
- [N2362: the Java client refused an earlier release's feed](N2362-new-client-refuses-an-older-feed.md)
- [N2380: `import` took a row for a header](N2380-import-takes-a-row-for-a-header.md)
- [N2631: A refusal that the caller never saw dropped a wrong read](N2631-unseen-refusal-drops-a-read.md)
- [N2632: Saving a partial copy cleared the row's other fields](N2632-partial-save-clears-fields.md)
- [N2634: Over MCP, an edit's stale rejection took a stale read of its row with it](N2634-listing-drops-a-rows-read.md)
- [N2681: A save drops its clear after a narrower read (open)](N2681-save-drops-its-clear.md)
- [N2682: A Java write that shares a bundle with a query is refused twice (open)](N2682-write-beside-a-query-refused-twice.md)

## Verify, the oracle and the simulator

- [N524: A revocation skipped orders whose actions had not expired](N524-revocation-skips-an-order-by-its-date.md)
- [N2322: The simulator forgot the fixes that were listed before a loss](N2322-lists-from-before-a-loss.md)
- [N2200: The simulator judged a repair before the one that overtook it](N2200-repairs-judged-out-of-order.md)
- [`repair cost` had wrong sums](N1220-cost-has-wrong-sums.md)
- [N1319: verify failed a right repair after a replay with an empty key](N1319-verify-blames-right-repair.md)
- [N1320: verify failed a right repair that was made in an outage (K116)](N1320-verify-fails-repair-of-an-outage.md)
- [N1321: after an upgrade, an old stop made verify fail right repairs](N1321-verify-fails-after-upgrade.md)
- [N1322: verify died when a handler threw an Error](N1322-verify-dies-on-handler-error.md)
- [N1323: verify stayed incomplete for an overtaker, or after a restore](N1323-verify-stays-incomplete.md)
- [N2027: verify could not read a backup of 0.5.0](N2027-verify-refuses-earlier-backup.md)
- [N2028: the simulator judged a repair before its end was committed](N2028-simulator-judges-uncommitted-end.md)
- [K301: checks stopped for good after a loss (also K302 and K305)](K301-checks-that-stop-after-a-loss.md)
- [K166: after a resume of the coordinator, verify called no repair wrong](K166-verify-refuses-after-a-resume.md)
- [K218: verify ran the audited party's code beside the signing key](K218-verify-runs-jars-beside-the-key.md)
- [N2360: verify failed a right repair in another locale](N2360-verify-replays-in-another-locale.md)
- [N2361: verify could not load a jar that reads a file](N2361-verify-hides-the-jars-files.md)
- [N2363: verify failed a right repair after a lost unblocking](N2363-verify-fails-after-a-lost-unblocking.md)
- [K233: verify ran out of heap](K233-verify-runs-out-of-heap.md)
- [K134: orders of earlier releases end or stand unasked (also K311)](K134-orders-of-earlier-releases.md)
- [K320: the oracle asked the engine where an amended item had gone](K320-oracle-borrows-the-list-rule.md)
- [N2403: `verify` called a right cluster wrong after a lost pardon and a new revocation](N2403-verify-misses-a-lost-pardon.md)
- [N2346: The simulator charged a repair too much](N2346-check-charged-a-reversal-to-a-later-repair.md)
- [N2142: `verify` failed a right repair whose jar reads a folder](N2142-verify-cannot-list-a-folder.md)
- [N2504: The oracle failed a take-back that took a hold over](N2504-oracle-and-a-hold-taken-over.md)
- [N2508: The oracle failed a keep of results that were worked out without the code](N2508-oracle-and-a-keep-without-code.md)
- [N2630: Revoking a rejected request hid the writes that cited its rejection](N2630-undone-rejection-hides-its-citers.md)
- [N2534: Checkers that failed right runs](N2534-checkers-that-failed-right-runs.md)
- [K305: verify passed an outside effect with any status](K305-verify-takes-any-status.md)
- [K308: verify signed VERIFIED for a repair that it judged by values only](K308-verify-passes-unjudged-questions.md)
- [N2554: a jar's setting could open the signing key to the replay](N2554-setting-opens-the-signing-key.md)
- [Two checks misjudged a repair whose end the coordinator had lost](ends-that-a-coordinator-has-lost.md)
- [The check of relapses took an overtaken repair for a later one](relapse-check-and-overtaking.md)
- [A hot key's next job ran ahead of a cursor](a-late-cursor-on-a-hot-key.md)
- [`why` ended at a redo, and named no order](why-ended-at-a-redo.md)
- [A clock that was set back hid an outage](silence-and-a-clock-set-back.md)

## Found in 0.7.0, or in its fixes

- [K401: A late head hid that the last log was missing](K401-late-head-and-missing-log.md)
- [K402: `backup status` went on listing times whose objects had rotted](K402-listed-times-that-have-rotted.md)
- [K403: A resume that was cut short could fork its group](K403-a-resume-that-is-cut-short.md)
- [K404: After a resume a call never ran, since its caller had expired](K404-a-late-call-and-an-expired-caller.md)
- [K408: A sum that cannot be worked out is shown as nothing](K408-unknown-sum-shown-as-nothing.md)
- [K410, K411, K412, K427: What a resumed coordinator got wrong about its lost orders](K410-state-does-not-match-values.md)
- [K413: `erase` did not say which refunds it drops, or how much](K413-erase-does-not-say-what-it-drops.md)
- [K414: A held action went back to an older payment than its receiver had](K414-held-at-an-older-payment.md)
- [K415: After a loss, a live effect is sent beside what a lost repair sent in its place](K415-live-effect-beside-its-lost-replacement.md)
- [K416: A question after a resume invited a wrong `happened`](K416-happened-before-a-take-back.md)
- [For a minute after an undo, an honest value was rewritten if it equalled the wrong one](K421-honest-value-rewritten-after-undo.md)
- [K430: Revoking an agent also blocks a person of the same bare name](K430-an-agents-namesake-is-blocked.md)
- [K432: Leaders never settle, and one machine gets all its fellows' groups](K432-leaders-never-settle.md)
- [K433: A starved node beside a lost zone](K433-a-starved-node-beside-a-lost-zone.md)
- [K434: A coordinator that is behind takes healthy partitions for absent](K434-healthy-partitions-are-taken-for-absent.md)
- [K438: `tpcc` refused a sound order for 11 s](K438-a-sound-order-waits-in-tpcc.md)
- [K439: Writes waited for over 10 s at an upgrade's switch](K439-writes-wait-at-the-switch.md)
- [K440: In an overload, the Java client starves a few requests](K440-a-retry-loses-its-place.md)
- [K443: The disk's forecast ignored rows](K443-the-forecast-ignores-rows.md)
- [K448: A cluster that died inside its claim kept others out of an empty backup place](K448-a-dead-claimant.md)
- [K449: An outage refuses six times as many writes as in 0.6.0](K449-a-round-refuses-too-much.md)
- [K454: A write with no idempotency key waited 3 s for a silent node](K454-a-write-without-a-key-waits.md)
- [K455: A command that followed a repair ended with its ID token](K455-a-command-ends-with-its-token.md)
- [K456, K457: Planted faults that nothing caught](K456-planted-faults-that-nothing-caught.md)
- [`verify --db` could not fail on a wrong result of rules](K458-verify-repeats-the-rules.md)
- [N4001: A new service puts a revoked value into a field that has switched](N4001-new-service-spoils-a-switched-field.md)
- [N4002, N4008, N4509, K431: Refunds never leave while nodes restart](N4002-refunds-wait-while-nodes-restart.md)
- [N4003: Nothing is published while a call waits for a service that has no part in the repair](N4003-round-waits-for-a-bystander.md)
- [N4004: After a second's absence, writes to undamaged keys are refused for the rest of the repair](N4004-guard-outlasts-a-short-outage.md)
- [N4005, N4009: Follow-ups wait for a moment that may never come](N4005-follow-ups-wait-for-a-moment-that-never-comes.md)
- [N4006: `repair cost` gives a wrong move for a counter that was set](N4006-cost-misses-counters-that-were-set.md)
- [N4007: At a failover, a sequence that is not in use jumps](N4007-quiet-sequence-jumps-at-a-failover.md)
- [N4010: A request is rejected for good on half a draft](N4010-rejected-on-half-a-draft.md)
- [N4101: A redo paid past the limit of the repair that it finished](N4101-redo-pays-past-a-lost-limit.md)
- [N4102: A resumed coordinator obeyed a revoked operator](N4102-resumed-coordinator-obeys-the-revoked.md)
- [N4103: A stopped reinstatement left its agent writing](N4103-stopped-reinstatement-leaves-agent-writing.md)
- [N4104: A plan that was published again overruled a later order](N4104-redone-plan-overrules-later-order.md)
- [N4105: A finished revocation left its operator's amendment](N4105-lost-revocation-leaves-amendment.md)
- [N4106: A stopped reinstatement stayed in force](N4106-stopped-reinstatement-stays-in-force.md)
- [N4107: A late copy of `decision holds` undid its correction](N4107-late-holds-undoes-its-correction.md)
- [N4108: An early order hid a lost repair](N4108-new-order-hides-a-lost-repair.md)
- [N4109: A repair that was done was shown as discarded](N4109-done-repair-is-shown-discarded.md)
- [N4110: A discarded plan was half published](N4110-discarded-plan-is-half-published.md)
- [N4111: A late copy brought a removed webhook back](N4111-late-copy-revives-a-webhook.md)
- [N4112: Lost answers about outside effects were told nowhere](N4112-lost-answers-go-untold.md)
- [N4113: After a second loss, `verify` failed a right repair](N4113-second-loss-fails-verify.md)
- [N4114: An effect's status went from `undone` to `compensated`](N4114-undone-effect-turns-compensated.md)
- [N4201: After an upgrade, the earlier release cannot restore the backup](N4201-no-way-back-after-an-upgrade.md)
- [N4202: 0.6.0 cannot restore a backup once 0.7.0 has uploaded to it](N4202-no-way-back-to-0.6.0.md)
- [N4203: After a failed upgrade, a restart switched a node with no order](N4203-failed-upgrade-switches-later.md)
- [N4204: An upgrade's check passed, and then every node exited](N4204-check-passes-and-nodes-exit.md)
- [N4205: A failed switch with one node down held every repair](N4205-failed-switch-holds-repairs.md)
- [N4206: Nodes that were paused at the switch stayed behind for 65 s](N4206-paused-nodes-stay-behind.md)
- [N4207: A new disk refused a deployment that 0.6.0 had made](N4207-new-disk-refuses-a-deployment.md)
- [N4208: `upgrade` said that every node ran the new release, while one did not](N4208-upgrade-says-every-node-runs.md)
- [N4209: The earlier release did not hand over if `layout.json` had a new format](N4209-no-hand-over-after-a-new-layout.md)
- [N4301: A late result deleted an erased key's new rows](N4301-late-result-deletes-new-rows.md)
- [N4302: A fast clock deleted an erased key's new rows](N4302-fast-clock-deletes-new-rows.md)
- [N4303: After a restore, a request deleted an erased key's new rows](N4303-restore-deletes-new-rows.md)
- [N4304: Erasing one customer dropped another's refund](N4304-erasure-drops-anothers-refund.md)
- [N4305: An erased customer's charge was reversed and shown](N4305-erased-charge-is-shown-and-reversed.md)
- [N4306: A repair's posting brought an erased row back](N4306-posting-brings-row-back.md)
- [N4307: A chain of calls brought an erased row back](N4307-call-chain-brings-row-back.md)
- [N4308: `erase` dropped a queued refund without a word](N4308-erase-is-silent-about-queued-refunds.md)
- [N4309: An effect that somebody had answered outlived its erasure](N4309-answered-effect-outlives-erasure.md)
- [N4310: An agent's read outlived the erasure of its row](N4310-mcp-read-outlives-erasure.md)
- [N4311: An erasure was `gone` while the backup had her](N4311-gone-while-backup-has-her.md)
- [N4312: An amendment showed an erased customer's values](N4312-amendment-shows-erased-values.md)
- [N4313: Another action's citation showed an erased row](N4313-citation-shows-erased-row.md)
- [N4314: An erasure was `gone` before its slice had expired](N4314-gone-before-its-slice-expires.md)
- [N4315: A late repair kept an erased key past its date](N4315-late-repair-outlives-the-date.md)
- [N4316: A repair of a large erased key filled the heap](N4316-erased-big-key-kills-the-node.md)
- [N4317: A request that was repeated after a day brought an erased row back](N4317-repeat-after-a-day-brings-row-back.md)
- [A take-over charged every bill again](N4401-take-over-charges-again.md)
- [A take-over repriced new orders at an undone price](N4402-take-over-brings-price-back.md)
- [Bills were sent as one part of their transaction left them](N4403-bill-sent-from-mid-transaction.md)
- [A bill that was renumbered before its commit was never sent](N4404-renumbered-bill-unsent.md)
- [A sum of the rows shown was taken for the right one](N4405-partial-sum-taken-for-a-result.md)
- [A session's time zone counted summed rows twice](N4406-time-zone-counts-rows-twice.md)
- [A large sum stayed wrong, and nobody was asked](N4407-large-sum-stays-wrong.md)
- [An order behind an open correction kept the agent's price](N4408-order-behind-open-fix.md)
- [A restored line counted a newer column as 0](N4409-new-column-sums-as-zero.md)
- [A copy from the wrong parent was called explained](N4410-copy-from-wrong-parent.md)
- [A restore charged twice under a fast clock](N4411-restore-under-fast-clock.md)
- [A revoked agent's waiting bills were charged first](N4412-waiting-bills-charged.md)
- [Writes failed once the installer was no superuser](N4413-demoted-installer-fails-writes.md)
- [A full list hid rows from another sum](N4414-full-list-hides-rows.md)
- [A disabled witness was not put back](N4415-disabled-witness-stays-off.md)
- [`attach remove` dropped bills without listing them](N4416-remove-drops-bills.md)
- [`{"as": "rules"}` closed a decision and changed nothing](N4417-as-rules-closes-an-untried-sum.md)
- [A wrong line that was deleted and inserted again was called explained](N4418-reinserted-wrong-line.md)
- [A bill that could not be read was dropped unasked](N4419-unreadable-bill-dropped.md)
- [A widened column stopped every bill](N4420-widened-column-stops-bills.md)
- [A witness failed the application's writes](N4421-witness-refuses-writes.md)
- [A new bill with a long memo was refused once it had been updated](N4422-updated-bill-too-long.md)
- [`--require-name` missed excluded tables](N4423-unnamed-write-in-excluded-table.md)
- [A second repair put the revoked price back for a moment](N4424-second-repair-brings-price-back.md)
- [N4501: One lost node starts elections that never end](N4501-endless-elections.md)
- [N4502: Some tens of thousands of revoked names kill the cluster](N4502-many-revoked-names-kill-nodes.md)
- [N4503: A service that comes back kills the nodes of its callers](N4503-returning-service-kills-its-callers.md)
- [N4504: Amendments that were cut short make every later repair wait](N4504-unfinished-plan-delays-every-repair.md)
- [N4505: A queue of calls leaves live writes a twentieth of the thread](N4505-calls-starve-live-writes.md)
- [N4506: A repair's postings keep a gateway's writes waiting](N4506-postings-shut-out-a-gateway.md)
- [N4507, N4508: No refund or correction leaves while repairs keep coming](N4507-reviews-are-always-outdated.md)
- [N4510: Live charges wait for over a minute behind a repair's refunds](N4510-live-charges-wait-behind-refunds.md)
- [N4511: Six who ask for a repair's cost undo each other for ever](N4511-askers-of-cost-undo-each-other.md)
- [N4601: `erase --file` erases the wrong customers](N4601-erase-takes-the-wrong-column.md)
- [The node-postgres wrapper gave a write another caller's name](N4602-node-pool-names-another-caller.md)
- [N4603: A refused erasure ran later, as a second approval](N4603-refused-erasure-approves-again.md)
- [N4604: `decision holds` takes references that a spreadsheet has spoilt, and refunds twice](N4604-spoilt-references-refund-twice.md)
- [The psycopg wrapper rolled a block back without a word](N4605-psycopg-block-lost-in-silence.md)
- [N4606: A renewal made an operator, and the audit trail had no sign-on](N4606-renewal-off-the-record.md)
- [N4607: One 503 from the provider during a renewal ended the session](N4607-one-503-ends-the-session.md)
- [N4608: No session could be renewed if the provider's refresh had no ID token](N4608-renewal-needs-an-id-token.md)
- [N4609 and K450: A client is told `unavailable` for `stale-receipt`](N4609-sound-attempt-is-given-up.md)
- [`erase` cut a key short, and deleted another customer](N4701-erase-cuts-a-key.md)
- [An erasure dropped a bill that waited to be sent](N4702-erasure-drops-a-waiting-bill.md)
- [N4703: Lines of a holdings file that disagree refund twice](N4703-holdings-that-disagree.md)
- [N4704: `decision holds` takes an empty file, and refunds twice](N4704-empty-holdings-file.md)
- [A repair brought an erased row back under its former key](N4705-erased-row-returns-under-former-key.md)
- [A repair brought an erased row back, if its key was spelled otherwise](N4706-erased-row-returns-under-its-spelling.md)
- [An erasure missed what an earlier delete had cascaded to](N4707-erasure-misses-an-earlier-cascade.md)
- [After a conversion, an erasure failed for good](N4708-erasure-fails-after-a-conversion.md)
- [N4709: A YAML alias in the rules is read as a column](N4709-alias-in-the-rules.md)
- [N4710: `erase --file` takes any unknown kind of file for a key on each line](N4710-unknown-file-is-taken-for-keys.md)
- [With `--require-name`, a pool's role could erase nothing](N4711-erase-refused-as-unnamed-pool.md)
- [N4712: A file far past its limit exhausts the command's memory](N4712-oversized-files-fill-the-heap.md)
- [N4801: Money that waited for decisions leaves after a stop](N4801-money-leaves-after-a-stop.md)
- [N4802, N4805 to N4807: The console left things out](N4802-console-leaves-things-out.md)
- [N4803: The console erased a customer whom a plan owed money, with no warning](N4803-console-erases-without-a-warning.md)
- [N4804: The console took `ann, ben` as one key](N4804-console-takes-two-keys-as-one.md)
- [A sound handler that inserted a row and then scanned kept the revoked price](N5001-scan-after-an-insert-strays.md)
- [A `Set` of an enum in an input made a repair rebook parcels](N5002-a-set-of-enums-in-an-input.md)
- [An amendment passed to the item that took its item's place](N5003-an-amendment-passes-to-another-item.md)
- [A hash that differs between processes changed a replay, and nobody was asked](N5004-a-hash-changes-a-replay-unasked.md)
- [An effect ended as `kept`, though nobody had said so](N5005-kept-though-nobody-said-so.md)
- [`apply --limit 0`, which a refusal advises, was refused](N5006-limit-0-is-refused.md)
- [A posting's answer kept the revoked value, unasked](N5007-a-postings-answer-keeps-the-revoked-value.md)
- [A restored row that had missed a backfill was not asked about](N5008-a-restored-row-misses-a-backfill.md)
- [An amendment of one member dropped a write's citations](N5009-an-amendment-drops-citations.md)
- [An adjustment's answer replaced that of the whole charge](N5010-an-adjustments-answer.md)
- [A posting to the wrong account was adjusted by 0](N5011-an-adjustment-to-another-payee.md)
- [A repeated order to amend was refused, though it was saved](N5012-a-repeated-amendment-is-refused.md)
- [N5101: When two disks run low, the third node fills them, and reads stop](N5101-two-low-disks-are-filled-by-the-third.md)
- [N5102: Healing one dead node fills every sound disk](N5102-healing-fills-the-sound-disks.md)
- [N5103: A repair whose rows are read again later kills every node](N5103-rows-that-are-read-later-kill-nodes.md)
- [N5104: A mere plan uses up the disks' reserve, and reads stop](N5104-plan-uses-up-the-reserve.md)
- [N5105: While a fleet answers its decisions, no repair ends](N5105-answers-of-a-fleet-starve-repairs.md)
- [N5106: A node that returns fills its own disk with half-fetched snapshots](N5106-returning-node-fills-its-own-disk.md)
- [N5201: The mirror kept an erased customer's row of a rolled-back table](N5201-mirror-keeps-rolled-back-rows.md)
- [N5202: A restore to before a service was deployed ended the mirror](N5202-restore-before-a-service-ends-the-mirror.md)
- [N5203: One damaged later log made a restore bring erased customers back](N5203-damaged-later-log-unerases.md)
- [N5204: `restore status` showed an erased customer's payloads](N5204-restore-status-shows-erased-customer.md)
- [N5205: `history-lost` showed an erased customer's references](N5205-history-lost-shows-erased-customer.md)
- [N5206: After `keepDays` was raised, a restore served an erased customer](N5206-raised-keepdays-outlives-gone.md)
- [N5207: A drained node kept an erased customer in its shared log](N5207-drained-node-keeps-erased-customer.md)
- [N5208: `backlogs` showed an erased address in a receiver's error](N5208-backlog-shows-erased-address.md)
- [N5209: A restored partition erased what new calls had written](N5209-restored-partition-erases-new-calls.md)
- [N5210: After a restore, look-ups read erased rows](N5210-restored-look-ups-see-erased-rows.md)
- [N5211: `import` passes a key that starts with a slash, and loads part of the file](N5211-import-passes-a-key-with-a-slash.md)
- [Erasing one customer lost another, and brought the erased one back](N5301-erasure-takes-a-neighbours-row.md)
- [Erasing a key lost the row that had left it](N5302-erasure-under-a-reused-key.md)
- [After an upgrade, an erasure took the next row's former key](N5303-erasure-takes-the-next-row.md)
- [A migration dropped a new bill, and charged an old one again](N5304-rewrite-drops-a-new-bill.md)
- [A witness's lock timeout failed commits during upkeep](N5305-witness-times-out-on-the-inbox.md)
- [A rule stopped logical replication into the table that it reads](N5306-rule-stops-a-subscription.md)
- [A commit failed after `SET TRANSACTION READ ONLY`](N5307-read-only-commit-fails.md)
- [A failed block of the psycopg wrapper half committed](N5308-psycopg-block-half-commits.md)
- [A bill that moved between partitions was charged twice, if its table had an audit trigger](N5309-audited-move-is-charged-twice.md)
- [After a database's restore, `attach remove` listed a charged bill as never sent](N5310-remove-calls-a-charged-bill-unsent.md)
- [A waiting bill put an erased customer back into a service](N5311-waiting-bill-outlives-erasure.md)
- [N5401: A partition that had missed an erasure lost its new calls](N5401-new-order-loses-its-bill.md)
- [N5402: A saved revocation was dropped by its own retry](N5402-saved-revocation-is-dropped-by-its-retry.md)
- [N5403: After any erasure, calls to a returning service waited for the coordinator](N5403-calls-wait-for-the-coordinator.md)
- [N5404: A reversal that an erased account refused was shown as compensated](N5404-reversal-is-swallowed.md)
- [N5405: An erased customer's charge was reversed if a repair had already passed it on](N5405-handed-over-charge-is-reversed.md)
- [N5406: After an upgrade, erasing one customer dropped another's refund](N5406-refund-dropped-after-an-upgrade.md)
- [N5407: A call that a repair added to a request of a key's new life was erased](N5407-added-call-of-a-new-life-is-erased.md)
- [N5408: Late calls spent the balance of a key's new life, and were never debited](N5408-late-calls-spend-the-new-balance.md)
- [An amendment passed to another item with a numeric id](N5501-an-amendment-passes-to-another-numeric-id.md)
- [An amendment after a `keep` dropped all citations](N5502-an-amendment-after-a-keep-drops-citations.md)
- [An old `keep` covered a posting's answer that came back](N5503-an-old-keep-covers-a-postings-answer.md)
- [A `Set` of currencies had another order in each process](N5504-a-set-of-currencies-has-no-steady-order.md)
- [A second scan was given the first one's recorded keys](N5505-a-second-scan-gets-the-firsts-keys.md)
- [`answer-changed` vanished after its advice had been taken](N5506-a-question-vanishes-after-its-advice-was-taken.md)
- [`answer-changed` asks about reversed postings and their reversals](N5507-reversed-postings-are-asked-about.md)
- [A wrong unit price was adjusted by 0 units](N5508-a-wrong-rate-adjusted-by-nothing.md)
- [A posting that was kept under another cause changed its answer unasked](N5509-a-kept-postings-new-answer.md)
- [`decision holds` refunded twice after a spreadsheet had dropped leading zeros](N5601-references-respelt-by-a-spreadsheet.md)
- [After a restore with 0.7.0, the feed refused a cursor of this release](N5602-cursor-after-the-way-back.md)
- [`erase --no-header --key 2` erased whomever the first column named](N5603-key-ignored-without-a-header.md)
- [While one erasure waited for a database, another erased key lost its new invoice](N5701-erasure-drops-anothers-invoice.md)
- [When Unpick and the database were both restored, a bill was charged twice](N5702-both-restored-charges-twice.md)
- [Erasing one customer made a reinstatement lose another](N5703-erasure-makes-a-reinstatement-lose-another.md)
- [A new bill was not sent if its transaction had deleted one in another partition](N5704-new-bill-after-a-delete-is-not-sent.md)
- [A bill was charged twice if one trigger moved it and another archived it](N5705-bill-moved-by-a-trigger-is-charged-twice.md)
- [After a superuser's upgrade, the installation's own role could not install again](N5706-superusers-upgrade-keeps-functions.md)
- [N6001: Two amendments of one item no longer added up](N6001-amendments-of-one-item.md)
- [N6002: Late calls spent the new balance through a look-up](N6002-late-call-looks-up-the-new-balance.md)
- [N6003: A wrong rate could not be refunded if the payload refused 0 units](N6003-a-wrong-rate-cannot-be-refunded.md)
- [N6004: An erasure made a bounded retry endless](N6004-an-erased-keys-loop-never-ends.md)
- [N6005: After an upgrade, `verify` failed a right repair of 0.7.0](N6005-verify-fails-old-amendments.md)
- [N6006: An upgrade sent an erased customer a refund](N6006-upgrade-refunds-an-erased-customer.md)
- [N6007: An upgrade reordered a set that was steady](N6007-upgrade-reorders-a-steady-set.md)
- [N6008: A respelt line is believed about another real reference](N6008-a-respelt-line-is-believed.md)
- [A database's partition that had missed an erasure lost a new invoice](N6009-attached-bill-loses-its-invoice.md)
- [A prepared bill was charged twice after both were restored](N6010-prepared-bill-is-charged-twice.md)
- [N6101: A fleet on separate machines never finishes starting](N6101-a-fleet-with-tls-never-starts.md)
- [N6102: The check of earlier repairs filled the heap](N6102-check-of-earlier-repairs-fills-the-heap.md)
- [N6103: Elections behind a backlog never ended](N6103-elections-behind-a-backlog.md)
- [N6104: A rolling restart overwhelmed the node that had just started](N6104-a-rolling-restart-overwhelms-the-last-node.md)
- [N6105: Open files grew with the data](N6105-open-files-grow-with-the-data.md)
- [N6201: After two outages in one review, a refund leaves though its decision is open](N6201-refund-leaves-after-two-outages.md)
- [N6202: A review that ran out of memory holds every refund, also after a restart with more](N6202-a-search-that-was-given-up-is-not-tried-again.md)
- [N6301: A refund that had been held up left past a newer decision](N6301-refund-leaves-on-an-old-review.md)
- [N6302: After a loss, a refund left though its decision was about to come back](N6302-review-before-the-redo.md)
- [N6303: One rejected request during a repair barred a sound handler](N6303-a-retrial-bars-a-handler.md)
- [N6304: A new leader refused all writes until the coordinator was back](N6304-new-leader-forgets-a-clearance.md)
- [N6305: A bounced refund was paid twice after a loss](N6305-a-bounce-reported-again-after-a-loss.md)
- [N6306: An overtaker's refunds left before its last partition had published](N6306-refunds-before-the-last-part.md)
- [N6307: A correction waited for a finished step while any repair was applying](N6307-mail-waits-for-another-repair.md)
- [N6401: One service's low disks made other services refuse writes](N6401-low-disks-hold-up-other-services.md)
- [N6402: Large calls to a service that was down killed its callers' nodes when it returned](N6402-large-calls-kill-their-callers.md)
- [N6403: A replica on a tight disk fetched the same snapshot for ever](N6403-a-snapshot-is-fetched-for-ever.md)
- [N6404: A repair of orders with large effects killed every node](N6404-large-effects-fill-the-heap.md)
- [A transaction that was kept as `+unsent` was never asked about again](N6501-unsent-hides-other-findings.md)
- [Erasing one guest left another overcharged](N6502-erasure-hides-anothers-wrong-price.md)
- [After a move by logical replication, every bill since the copy was charged again](N6503-a-subscriber-charges-again.md)
- [`attach install` under an earlier release's adapter spoilt the journal](N6504-install-under-an-earlier-adapter.md)
- [An erased row's derived values stayed in the database](N6505-erased-values-stay-in-rulings.md)
- [An erasure missed what an earlier installation had recorded](N6506-erasure-misses-an-earlier-installation.md)
- [A new installation deleted the row of a customer who had signed up again](N6507-new-installation-erases-again.md)
- [A late restore deleted the row of a customer who had signed up again](N6508-restore-erases-new-rows.md)
- [After a restore, an erased row was shown until the adapter ran](N6509-restore-shows-an-erased-row.md)
- [An erasure made an agent's bulk delete impossible to undo](N6510-erasure-refuses-an-undo.md)
- [A take-over or a restore wrote a revoked price back into repaired rows](N6511-a-take-over-writes-a-revoked-price-back.md)
- [A take-over brings an erased customer back into a service](N6512-take-over-brings-an-erased-customer-back.md)
- [Two sending tables with long names stopped the adapter](N6513-long-table-names-stop-the-adapter.md)
- [N6601: A resume from a cut-off leader got none of the books back](N6601-cut-off-leader-loses-the-books.md)
- [N6602: An erased value stayed in the copies of pages](N6602-erased-value-stays-in-pages.md)
- [N6603: A restore forgot a revocation that a resumed coordinator had saved](N6603-restore-forgets-a-saved-revocation.md)
- [N6604: An order that had taken a lost repair's number hid its author](N6604-namesake-hides-a-lost-repair.md)
- [N6605: `status` and sign-ons failed while a resumed coordinator waited](N6605-status-fails-while-books-are-fetched.md)
- [N6606: An empty coordinator applied pages across a restore, and could not lead](N6606-pages-applied-across-a-restore.md)
- [N6607: A repeated `webhook add` failed a resumed coordinator's machine](N6607-repeated-webhook-fails-the-coordinator.md)
- [N6608: A resume that got all its books back still ended approvals](N6608-whole-resume-ends-approvals.md)
- [N6609: After an empty start of the coordinator, a restore held outside effects for good](N6609-empty-start-forgets-the-restore.md)
- [An undo gave a row back to an erased customer, if the agent had moved it twice](N6701-two-moves-give-a-row-back.md)
- [After a restore and a new installation, her new invoice was dropped](N6702-new-bill-after-a-new-installation.md)
- [A later guest's row was taken for the erased one](N6704-a-later-heir-is-taken-for-the-erased-row.md)
- [After a restore had lost a reinstatement, a repeated revocation overwrote right values](N6706-a-lost-reinstatement-is-not-asked-about.md)
- [A refused erasure gave advice that `keep` did not meet](N6707-refusal-advises-any-answer.md)
- [A candidate that got neither yes nor no kept its group without a leader](a-candidate-for-ever.md)
- [An upgrade's conversion did not ask for room](a-conversion-asks-for-no-room.md)
- [A revoked person with a very long name could still give orders](a-long-name-outlives-its-revocation.md)
- [A lost answer to a renewal ended the session](a-lost-answer-to-a-renewal.md)
- [A statement that changed its principal from row to row was recorded under the last name](a-name-for-each-row.md)
- [One night of rules differed from its second database](a-night-of-rules-that-differed.md)
- [A plain sum never counted once its witness had failed](a-plain-sum-never-counted.md)
- [A deleted row came back without a later backfill](a-row-misses-a-backfill.md)
- [A scan that fails either way waits for the whole repair](a-scan-waits-for-its-parcel.md)
- [A rejection that the right value would give too waits for the switch](a-sure-rejection-waits.md)
- [A replica stopped as it opened, when its turn with the chores came too soon](a-turn-before-the-start.md)
- [A new bill was `+unsent` after a delete of a row that a younger transaction had written](a-younger-writer-hides-a-delete.md)
- [An amended numeric id passed to another item](amended-numeric-id-passes-on.md)
- [An order behind a committing, prepared or replicated correction kept the agent's price](an-order-behind-a-commit.md)
- [After an undo, an erasure deleted another's rows, or left a copy of hers](erasure-guesses-after-an-undo.md)
- [An erasure took the children of the customer whose key she had taken](erasure-takes-the-children-of-her-keys-last-holder.md)
- [A bill that moved to another partition was sent again](moved-bill-is-sent-again.md)
- [New leaders store a repair that passes them by](new-leaders-store-a-repair-that-passes-them-by.md)
- [Three open bugs of erasure](open-bugs-of-erasure.md)
- [The oracle checked a recorded run with a decision's code](oracle-repeats-with-later-code.md)
- [Two partitions exchanged nothing while the coordinator kept changing its leader](parcels-die-with-the-coordinator.md)
- [Readers awaited `read-lost` if a whole leader was lost](read-lost-that-the-oracle-denies.md)
- [After a restore, a repeated order to erase took the key's new rows](repeated-erasure-after-a-restore.md)
- [A later repair kept an erased key past `gone`](replayed-look-up-outlives-an-erasure.md)
- [After a restore, a bill that is read again puts an erased customer back into a service](reread-bill-outlives-an-erasure.md)
- [A partition that had returned published nothing while another was down](returned-partition-left-out-of-every-round.md)
- [Each review gave way to the next while services took turns to be down](reviews-give-way-in-every-outage.md)
- [Failing seeds after the speed work](seeds-after-the-speed-work.md)
- [`status` did not name a machine that kept some of its leaders](status-does-not-name-a-slowed-machine.md)
- [A take-back ended with a gross above its approval](take-back-costs-more-than-its-approval.md)
- [Two seeds with a resumed coordinator failed](two-seeds-with-a-resumed-coordinator.md)
