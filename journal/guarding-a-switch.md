# Guarding what has switched in an outage

While a service is down, a field switches once no work so far can change it. A later write could rely on a value that waits for that service, and its replay could then change that field again
([N2032](bugs/N2032-live-work-and-a-third-value.md)). Meanwhile the field was neither as recorded nor right. We had filed that as a limit.

## Options

1. **All or nothing.** Publish in an outage only if the absent service can reach no field of the others. Two lines, kept as [a patch](patches/outage-holds-all-or-nothing.patch).
2. **Refuse that write,** retryably. Chosen, since it could be made sound by the argument below, and gives up far less.

`lab simulate --outages --seeds 120 --seed 7001`, with `CellsSwitchWhole` made to allow only the recorded or the final value:

| | Seeds with a third value | Seeds that held up what they need not | Revisions published in outages, by the seeds that passed |
|---|---|---|---|
| Neither | 2 | 0 | 890 |
| All or nothing | 0 | 4 | 74 |
| Refusing | 0 | 0 | 1,012 |

`lab bench outage --for 15 --scale 0.02 --history 0 --rate 500 --seed 5`, one run each on 8 cores of a busy machine. All ended right. The times only show that no refusal lasted.

| Down | | Tariff right in the outage | Share of lines right | Keys fenced | Refused away from damage | Longest refusal |
|---|---|---|---|---|---|---|
| Billing | Neither | Yes | 1.0 | 4 | 3 | 468 ms |
| | All or nothing | No | 0 | 1 | 1 | 70 ms |
| | Refusing | Yes | 1.0 | 19 | 19 | 286 ms |
| Notifications | Neither | Yes | 1.0 | 4 | 2 | 259 ms |
| | All or nothing | Yes | 1.0 | 1 | 0 | None |
| | Refusing | Yes | 1.0 | 18 | 18 | 178 ms |

In Tidewell no write waited for the outage. The generated applications have few keys, and there 6 of those 120 seeds had such a write under the first version.

## The rule, and the argument for it

A partition stores the reach under which it has switched, and for each key the fields that have switched and those that its history shows to be held. An action **relies** on the absent if it reads a held field, or a value that is known to be wrong. It waits if it relies, and:

| Its handler may | Since |
|---|---|
| write a field of its key that has switched | That is the bug |
| write a field, or make a call, outside the stored reach | Whoever reads that field next would not be known to rely, and a call can go to any key |

What it may write is then held too. By induction, every action that the absent service can change writes only fields in the reach, none of which has switched under its key. And it calls only handlers whose fields were held under every key.

- **The reach must have all that ran before the switch.** So until a seal has its clearance, an action waits if it may write a key with a draft, or reads what its handler never has. That is the cost in the bench's last three columns. It has [since been narrowed](refusals-amid-restarts.md#a-sealed-round-refused-too-much-k449).
- **A wrong guess: the reach can stay frozen.** Then a handler's first read of a held field waited for the whole outage under every key, and a call waited for a service that was back. Four tests caught that. Now the refusal teaches the handler's reads and asks for another seal, whose reach replaces the last. Only the calls of an earlier reach still count, since others could get at what has switched under it.
- **Another: an earlier reach with fewer calls must be kept whole.** Seed 178882942317 then had a write wait for a service that was back.
- **A third: only what an action reads makes it change.** In seed 309348495318 a call whose withdrawal was waiting ran on a key that had switched. Such a call now waits too.

## Cost

- A write can wait for a whole outage. Calls behind such a call wait too.
- Where services are down in turn, an action that relies on one may only make the calls that each of them could have caused.
- A repair that 0.6.0 had partly published in an outage has no guard for those fields.

## A large batch

1,500 fresh seeds of `--outages` (from 637868377440) showed no third value. Seven failed `OutagesHoldUpLittle`, since a write waited for the whole outage. One more seed, from a mixed batch, did show a third value.

**That one (761319728301): code that is deployed in the outage.** The argument says that a handler which the absent can call has its fields held under every key. A later release of that handler wrote a field that had switched. The absent service came back, its calls arrived ahead of their amendments, and they ran the new code.
Such a call now relies on the absent, like one whose amendment has arrived. It must be callable in every stored reach, since whatever can still change lies in all of them. `DeployedInAnOutageTest` showed -7 for 1 before.

Seed 930388681538 of the steady restarts had the other half. The absent service was redeployed to call more. It has no guard, since it took no part in the round, so its new call reached a handler outside the reach. Any call from a service that was absent now counts too.

**The waits.** We traced three (24898271873, 767110397252, 761319726290), and they have one form. An action wrote a field that is out of reach together with one that is held, so both wait: no action is half repaired. A write then reads the first, which is known to be wrong, and may write or call outside the reach.

| Option | |
|---|---|
| Let it in | Wrong if it may call: the call's corrected input can change a field that has switched under any key. With writes alone there is a short window, until it is drafted, in which a reader of them is not known to rely |
| Add its handler's writes to the next reach | Every reader of those fields would then count as relying, and wait if it may call. That trades a rare wait for common ones. Argued, not built |
| **Keep the wait** | Chosen. It reads a row under repair, which promise 5 lets us refuse. The manual and the checker had left the case out |

Before the rule about amended calls, 250 fresh seeds had four failures, about two of them third values. That run was ended before it had printed its seeds, so we cannot say that this rule mends them.

## Checks

`CellsSwitchWhole` had allowed any cut past the order, and now demands every live write so far. `OutagesHoldUpLittle` had allowed no lasting refusal. It now allows one only once something has switched, and only in the manual's cases: the handler reads a field that waits under that key or elsewhere, and may write a field that has switched under that key, or may call; or the field only waits with another.
A first version counted only fields whose value had changed, and failed seeds 927584172807 and 927584172896, where a published action wrote the same again.
Its reach is also too wide to see every field that only waits with another, so about one seed of `--outages` in 400 still fails it for that wait (927584172746, 927584172893).
It cannot ask which calls the absent could cause, since its own reach is wider than the engine's and has them all.
`SwitchGuardTest` has a story for each form. Seed 132 of `--outages` catches the planted fault `write-spoils-a-switch`.

## The seeds that were left

Four seeds still failed `OutagesHoldUpLittle`. We printed which rule had refused each write. The check is unchanged.

| Seeds | What held the write | |
|---|---|---|
| 927584172746 of `--outages`; 289447120875 | It read whether a row exists. That was wrong and out of reach, but one action had written it together with a held field | The wait above. The check cannot allow it exactly, since its reach is wider than the engine's, and allowing it roughly would hide real faults |
| 289447122198 | Three absences had ended, the longest after 4.3 s. So [the seal held](nobody-up-together.md#counting-each-absence) for 8.6 s of a real outage | The stated price of sealing amid restarts |
| 190548549761 | **A seal that never ended** | Fixed |

In the last, memory was short, so each key was stored as soon as it had had its turn, and the note of that turn was dropped with it. A refused write loaded the key, found no note, and asked for a turn. With a few such keys
one was always waiting, and the seal ends only when none is. We had taken it for the first form, whose message is the same.

`OpenKeys` now keeps the note of each key that a write has waited for, until the next round. We could have told it from how far the pass over the stored drafts had got, at no cost in memory. But that pass belongs to the
round before until its first job, and a key that wrongly counts as served could switch to a third value.

## A hold that outlived its outage

In seed 432147910588 a write was refused for as long as `s2` was away, though `s2` could reach no field of its service. It read a field that its key had noted as held in an *earlier* outage of the same repair, and those notes only grew.

A clearance proves that nothing outside its reach can still change, and the guard already relied on that for all other reads. So a key's note now names the services that it was made for. Once a clearance is for others, only what that reaches stays held.
Our first version always cut the note down to the last reach. But a key's history can hold more than the reach of its own round, if a draft has read something new since, so that could have let a third value through. No test or seed showed it; reading `Exposure` did.

Test: `SwitchGuardTest.butNotOnceTheBankIsBack_thoughAnotherServiceIsAway`.
