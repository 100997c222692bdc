# N2231: A recipient could get two corrections

- **Found by.** A test that failed when repairs took 20 ms longer.
- **How it showed.** The old mails were corrected just before the one that an answer had changed.
- **Cause.** While it awaited a grant, an effect forgot that it had been waiting, so an older review freed it.
- **Fix.** It stays waiting until its hold ends.
- **Test.** `RerunTest.aFactIsRerunOnWhatItsDeciderSaw`, with forty pauses.
