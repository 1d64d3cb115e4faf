# Tables as people save them

**Decision.** Where a file has one reading, import takes it. Where it has two, import refuses, and names the option for each.
It never picks by likelihood, except to leave out row numbers, of which it warns. Names are only ever classes.

| a file with | 075f0b3 | now |
|---|---|---|
| `15,00` or `2.5 nM` as targets | trained on 0, 1, 2... by first appearance | refused; `--decimal-comma` reads the first |
| `yes` first, as a multi-label target | yes was 0 | yes is 1 |
| two stray quotes, in rows 11 and 151 of 200 | 60 edges | refused; `--quotes literal` gives 200 |
| a ring of 60 edges with no header, and the columns named `0` and `1` | 59 edges | refused; `--no-header edges` gives 60 |
| a header and no edges | no word | a warning |
| `GO:1\|GO:2` | a class for each combination | refused; `--label-separator` makes it multi-label |
| `1.1` and `1.10` | one regression target | refused; `--task classes` makes two classes |
| `nucleus` and `Nucleus` | two classes | refused; `--similar-names` merges or keeps them |
| `é` in two Unicode forms | two classes | one |
| `Unnamed: 0`, `index`, `row_nr`, `X`, `_c0` | a feature | left out |
| ids in a Parquet decimal | `100.` | `100` |
| a last row of totals | a vertex | refused |

Each row is a change by itself, and has its test in `tests/test_tables_as_saved.py`. Speed was not measured.

## The problem

All of the first column imported with exit code 0, and most with no warning. After the known cases, six small tables of vertices, edges and pairs were
written again in 351 ways, each with one change such as a spreadsheet or another system makes.

| of the 351 | 075f0b3 | now |
|---|---|---|
| gave the clean file's fingerprint and names, or what else was expected | 118 | 158 |
| had the same content, and gave another dataset with no warning | 15 | 4 |

Three of the four have their features in another order. That order is the user's to choose, and a run refuses to predict on another. The fourth has
all its ids written as `100.0`. It has the same fingerprint, and keeps that spelling, since answers are joined to the same file. The others are refused or have other content.

## Options

**Doubt: guess, warn or refuse.** A warning leaves the wrong dataset in place. A guess is wrong for somebody: `Co` and `CO` are two things, and pandas
writes the header `0,1` above edges whose vertices include 0 and 1. So each doubt has an option for either answer. The price is that a few sound files now need one.

**Stray quotes.** Reading every TSV without quoting would break those that R and pandas quote. Refusing every cell of several lines would break
ordinary notes. A cell is doubted only if its first and last lines complete a row of the table's width each, and so does one between them, if there are any.
The earlier check, for a quote that is never closed, passed two marks that happen to pair up.

**Row numbers: by name or by value.** Names alone would drop a coordinate called `X`, and miss a user's own name for Spark's ids. Values alone would drop
a true feature that happens to count, as many small clean tables have, and miss an index after a shuffle. So the name decides how much the values must show:
[the table](../docs/tables.md#row-numbers). The first rule dropped any `index` of whole numbers. One that repeats and does not count may be a score, so it is now refused.
Values are known only at the table's end, and a pipe cannot be read twice, so the column is then cut out of the scratch array.

**A header one name short.** pandas takes the first column for an index. For `source,target` above three columns of numbers that would shift every edge. It is taken so only
if the column is exactly 1, 2, 3 and so on, as R writes it.

**`7.0` as an id.** Rewriting it as `7` everywhere would join the diagnosis codes `250` and `250.0`. It is tried only after the exact id was not found, and only
if all the table's ids are whole numbers written alike. A float beyond its exact range finds nothing.

**Lists of names.** A bar or a semicolon marks a list if a part also occurs elsewhere. That rule would refuse `T cell, naive` beside `T cell, memory`, so with a comma or
a space every part must be a label by itself. That missed tables in which every vertex has several terms. So those marks, and `/`, `+` and `&`, also make lists
if three names consist of parts that stand alone, or now first and now later. A name that repeats its first part, as the genotype `A/A` does, rules that out.

**Which spelling to keep.** Keeping the first gave the right fingerprint, but the names, and so the seal, depended on which Unicode form came first. Names are now stored as NFC.

## Files that the libraries wrote

About 180 more tables were written with pandas, polars and DuckDB, and compared with the clean one and with 075f0b3. They showed these, each now with a test.

| a file with | c2397ac1 | now |
|---|---|---|
| an index renamed by a join or a second reading: `Unnamed: 0_x`, `index_y`, `column00` | a feature | as other row numbers |
| an index under the user's name, or with no header, in the first column | a feature | refused |
| an index before the edges, and no header | row numbers as sources, with a warning of an unused column | refused |
| a feature in pandas' index, in Parquet | dropped with no word | judged by its values, as a column called `index` is |
| lists in which no term stands alone, lists joined by `/`, tuples, `tensor(1.5)` | a class for each text | refused, with the option |
| the labels `01` and `1` | one class | refused |
| ids as UUIDs, as `1e+05`, or as pandas' range index; `NaN` as a split; labels as bytes | refused | read |

## How often a label occurs

The rules above looked only at which labels there are. Four kinds of file passed them, and counting each label's rows tells most of them apart (`source/doubts.rs`).

| a file with | e29ac581 | now refused because | and this still imports unasked |
|---|---|---|---|
| the codes `1.1`, `2.7`, `3.4` | regression | they repeat, and either none is whole or the middle half of the rows skips over a fifth of the steps of the scale | ratings in halves, rounded measurements, logarithms of counts |
| `USD 1.5`, or `USD 3` to `USD 87` | classes | a fraction stands apart from its word, or most rows differ | `E11.9`, `cluster 37` |
| one `a/b` among `a` and `b` | a class | it is rarer than a part | `A`, `B` and `A/B` in equal numbers, `CD4+ T cell` |
| `?`, `n.a.`, `Unknown` | a class | it has no letter or digit among names that do, or is a word for not knowing | `+` and `-`, `none` and `mild` |
| shuffled row numbers in a later column | a feature | its 1,024 least values all differ, in a range where measurements would repeat | lengths, timestamps |

Repetition alone would refuse every rating, and one skipped step refused 6,000 measurements rounded to two places. Taking a placeholder for missing would drop a true class called `unknown`, so each answer has an option, and `--task classes`
is neither. Comparing a column's first values, as before, would have called timestamps row numbers in a table of many millions, since a few thousand of those differ by chance.

## What still passes unseen

Each of the first four is, byte for byte, also an ordinary clean file.

- Codes that fill a scale are ratings, and codes that hardly repeat are measurements.
- `USD 5` and `USD 10`, repeated, are as `cluster 5` and `cluster 10`. `-999` is a target.
- One `A/B` that is as common as `A` and `B` is a class.
- Under a twentieth of a larger table's row numbers are as lengths. Those in order in a later column are as ages, and get a warning.
- Ids that are pandas' range index follow the rows' positions, as they do in pandas, even if another library has sorted the file since.
- An unlabelled table of vertices with no header loses its first row, if the user names that row's id as the column, the id is no number, and no edge touches it.
