# K320: the oracle asked the engine where an amended item had gone

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** By reading only.
- **Cause:** It called `Changes.merge` whenever a list had changed its order or length.
- **Fix:** It follows by itself an item that is unique and unchanged, as the manual promises.
- **What stays:** For an item that has also changed, or has twins, the model's rule of likeness is the only definition. A second copy would check nothing. Each report now lists that as trusted.
