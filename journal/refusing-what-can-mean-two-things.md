# Refusing what can mean two things

Each of these took one reading in silence.

## A save after a wide read and a narrow one (N2681)

A save without a field is a copy of the narrow read, or the wide one with that field cleared. It is now refused if any covering read had a value there.
A program that reads a whole row, then some fields, and saves those, must save the whole row or use `set`. To have each save name its copy would be exact, and would change every client.

## A second header (N2106)

A line with the key column's name in any cell stops the import, and `--one-header` says that it is a row. That deletes both earlier tests for a header.
The first patch compared the name exactly, and so missed `Tracking No,KEY`. Names match whatever their case, so this does too, and the row `Key,of brass` now needs the option.
`export` puts an apostrophe before such a cell. A header with no key column at all is still a row: its file could not be imported by itself either.

## Zones (N3010)

Times are taken as common tools print them. IST, CST, PST and BST each name several zones, so they are refused unless the machine's own zone has that name at that time.
The JDK's parser of zone names was not used, since it picks one meaning.

## Lines with no end (N3008)

Commons CSV has no limit on a cell. A reader under it counts what each record takes, up to the 16 MiB of a row. By arithmetic, that alone still lets a line of `a,a,a` make eight million strings, so separators are counted too.
Tokens, keys, reports and cluster files are refused by their size.

## A statement that does less than it says (N3002)

| What | Now |
|---|---|
| Row security hides rows from a delete | `row_security = off` makes that an error. Reading back could not find it, since the rows are hidden from that too. A role with a policy that allows everything now needs `BYPASSRLS` |
| A trigger returns null or another row, a rule does something instead, or a later trigger takes the change back | The rows are read back, and one that differs waits as a refused one |

Counting the rows that a statement returns would be cheaper, but misses a trigger that alters a row or puts it back. Only tables with a trigger, a rule or a foreign key are read back. That sends their pages twice, which was not timed.
All 22 cases of `MirrorObstaclesTest` failed before. A trigger that updates a mirrored row which the page does not name is still not seen.

## Expired actions (N3007)

Listings showed all that was on disk, which includes 25 hours of expired history. `history`, `activity`, the search for principals, `why --sources` and exports now start at the horizon.
