# A later repair kept an erased key past `gone`

- **Found by:** Reading, and then shown by the test.
- **How it showed:** Four weeks after an erasure, another key's action that had looked her row up was reinstated. When the erasure was `gone`, her partition's index of readers still had her key.
- **Cause:** The replay's question renewed that entry, and only repairs of her own actions held the date back.
- **Fix:** A question about a hidden point of her row moves the date too. Live look-ups do not, or a busy key would never be `gone`.
- **Wrong guess:** That the reader's draft would keep her values. The search found none, whether it had asked again or not.
- **Test:** `ErasedReadersTest`.
