# Routine upkeep of an attached database

**The problem.** Scripts after public bug reports showed that ordinary upkeep ended all earlier undos (N3102 to N3105), and that one kind made an undo that was shown as made, and left the live table wrong (N3106).
In 0.6.0 nearly any change began a new generation of the table, which no undo crosses. `MaintenanceTest` has each kind. Without the fixes, 21 of its 35 cases fail. The others show what must still be refused.

## A table's heir (N3106)

A table is copied and the names are swapped. Nothing records the copy's source, so the only evidence is the name: one that led to the table, its own or a parent's, now leads only to another.
That also covers a moved schema and a detached partition, and spares a table that has become a view's source or a partition under its old name.
Making the undo in the heir was rejected, since nothing proves that it is a copy. A rotated log looks the same, so `send` [makes it in the old table](doubts-in-attached-databases.md#undos-that-may-not-be-meant). A copy under a new name is only a reader.

## Passing tables (N3102)

| Option | Why not, or why |
|---|---|
| Leave every dropped table out of an undo | The refusal is all that tells of a table that was copied and then dropped |
| Leave it out if the transaction also wrote a table with a trigger | Nearly every table has a trigger for `updated_at` |
| **Leave it out if only triggers wrote it, and nothing has its name** | Built. It needs the trigger's depth in the inbox, so earlier entries are still refused |
| **Record nothing in an extension's own schema** | Built too. Otherwise `pg_repack`'s copy of the whole table goes into the journal, and the draining of its log is `wrong-row`. Children of other tables stay recorded, since some extensions keep users' rows there |

## The same key again (N3103)

Going back to the old generation when the key returns would miss what was written in between. So a table keeps its key in the journal for as long as those columns are `NOT NULL`.
That is safe with no further check: a second row under a key breaks that row's chain, and an undo expects to write exactly one. Installing again forgets the key.

## A new partition (N3104)

- **Inserting through the parent** was dropped by reading. An undo's own changes are left out of the fold, so the next undo in the new partition would take the row for absent, and delete it. A reinstatement would miss it.
- **One history for all partitions** would need the same slots in each, and the engine would not see that the two rows are one.
- **Built:** the journal has the row come back in its old partition, and then move, in a transaction that stands by itself. Both histories are whole. A reinstatement raises one `wrong-row`, about the move. The same lets `undo` mend a wrong row that an administrator had moved.

## Wider numbers (N3105)

The type alone does not show that values stay: `bigint USING pence * 100` has the same one. An event trigger cannot see the `USING`, nor read the table before its rewrite.
Leaving it to the fold's check of each row fails for a deleted row, and for a wrong value that the conversion does not change, such as 0. So the query's text must show that there is none, or only the plain cast that Django writes. Anything else is a conversion, as before.
A first version refused all of them: it looked for "SQL function" among the callers, and found it in "PL/pgSQL function".

The engine holds a number in units of its column's scale. Where the scale grows, the adapter goes on reporting in the first one, with more places only where a value needs them.

## Renamed values of an enum

The journal keeps each row's text as it was written. A layout says where its types have enums (`unpick.form_of`), and `Renames` spells a value with its first names to compare or name it, and with the last to write it.
That covers keys, arrays and composite types. Such a column gets no digest in the trigger, since a digest cannot be spelled anew.

| Still a conversion | Why |
|---|---|
| A value takes another's former name | A name would mean two values, so each image would have to be translated as it is read, at a dozen places. It was sketched and not built |
| A range has the enum | Its text would need a third parser |

## New columns (N3105)

A column that is added without a rewrite gives every row one value, which the catalogue has only until the next rewrite. The layout now keeps it, and a deleted row comes back with it. A later backfill misses that row, as any update does.
