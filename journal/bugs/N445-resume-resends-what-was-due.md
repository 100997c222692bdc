# A resume sent again what was due on the surviving replica

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** Five payments were being retried when a replica died, and then left. After a resume from that replica they left again, to a provider that does not deduplicate.

**Cause.** The outbox was not told of the resume, and took its open effects to be certainly unsent.

**Fix.** It notes each resume with its clock's last reading. An entry that was open then learns of that when it is next read, so no pass is needed. Until it settles, each of its steps starts in doubt: it is repeated under the same key,
looked up or asked about, as after a lost answer. `lost` ends that, since no later step can have been taken either.

- A new correction is always asked about. It may have been merged otherwise, under another key.
- A repair that changes such an effect keeps what was wanted as a detour, and a person is asked about each step towards that. Repeating would send what is known to be wrong, or is withheld.
- The doubt begins only when a step is due, so what is held or withheld still waits.

**Tried first.** The send that was to follow a void became an entry of its own. That missed a void or a second correction that was to follow a step in doubt, as `RandomResumesTest` showed. Detours replaced it, and keep every key.

**Tests.** `ResumedOutboxTest`, `RandomResumesTest`, and `LostWorkTest.aWireThatWasDueIsNotSentAgainUnasked`.

**Cost.** After a resume, every open effect whose receiver cannot tell is a question, even if the replica had lost nothing. Nothing on record says that it had not.
