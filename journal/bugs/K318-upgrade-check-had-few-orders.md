# K318: the upgrade check could pass with nothing in flight

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** By reading only. One run also broke on a `keep` without `--seen`.
- **Cause:** It took a finished repair for a half-published one, and lacked several kinds of order. Given a git revision, it also took the build's first line for a release without `amend`, and so began the load only after the upgrade.
- **Fix:** It fails if that repair was done, or the stop came too late. It pauses the nodes for nine tenths of the time meanwhile. It also gives a discard, a decision on a plan and an amendment with input.
- **Open:** It does not wait for open compensations. A plan that was open at the upgrade is judged by its values only ([K308](K308-verify-passes-unjudged-questions.md)).

| From | Seed | Result, with 1.2 million actions of history |
|---|---|---|
| 54952cf | 236254703 | Right |
| c61fad5d | 20397965 | Right, under load. The run before found [N2362](N2362-new-client-refuses-an-older-feed.md) |
| eb0069d9 | 763228985 | Right, under load |
| 63cfa9c3 | | No verdict. One stop came too late, since the script had approved that repair twice, as it no longer does. In another run that release's command timed out on overloaded cores |

None of those had a wrong outside effect. The nine of seed 77877735 (K180) cannot be judged again, nor can the two runs that met their time limits (K178), since their files are gone.
