# One reader for the files that users hand in

## The problem

`import`, `amend`, `erase` and `decision holds` each had a loop of their own over a file. Only `import` had learnt from users' files, and the two newest readers feed orders that cannot be taken back.
Outside checks, by models, showed what they let through:

| | The file | What happened |
|---|---|---|
| N4601 | A name with a comma and no quotes, or two exports joined | `erase` deleted other customers |
| N4710 | `leavers.json` | `erase` took each line for a key, erased nobody, and exited 0 |
| N4604 | References that a spreadsheet had rounded or padded | They counted as not listed, and refunds left twice |
| N4703 | One line with a charge, and one that says that nothing stands | The second was passed over, and a refund left twice |
| N4704 | No bytes | "Saved 0 lines", and refunds left twice |
| N4712 | Ten million keys, or 200,001 holdings | The command ran out of memory |
| N4709 | A YAML alias in the rules | It was read as a column's name |

## The rule

`RecordFile` reads all four kinds, and each kind says only what its header and its records mean. A line is refused if its cells could belong to other columns than they seem to.

| Question | Chosen | Against the others |
|---|---|---|
| More cells than the header, of which the extra are empty | Refused, also by `import` | `import` took them for a trailing separator. But `Smith,Jo,17,` under `name,id,note` looks the same, and so does a whole file of such names |
| What looks like a second header | For keys and holdings, a cell with any column's name. `--one-header` says that it is a row | Only the key's name would miss an export that calls that column otherwise. `import` keeps the narrower test, since an export must import as it is |
| A header with no line below | Refused for holdings, as for keys | It may be a true "nothing", but leaving out `--file` says that too, and a failed export does not |
| Lines that disagree | Refused, by the command with the line and by the partition for every client | Asking a person later would keep a statement that is known to be wrong |
| A holdings file past its limit | A first pass counts, and keeps nothing | Keeping text in place of trees only moves the size at which it fails |

**What no reader can see.** A spreadsheet that has turned `007` into `7` leaves a sound key of somebody else. `erase --check` prints the keys as they were read.
