# A mirror that started during a deployment kept a revoked value

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** It got its schema from a node that lacked a new field. A repair then removed that field's value, and the column kept
  it.
- **Cause.** The columns to write came from the schema alone.
- **Fix.** The mirror also keeps up every column and table in its layout, with the types that PostgreSQL has for them.
- **Test.** `MirrorTest.aNodeWithAnOlderSchemaMakesItLetGoOfNothing`.
