"""A table as people save it gives the clean one's dataset, or is refused with the way out."""

import json
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

import stratum
from table_files import COUNT, EDGES, ROWS, VERTICES, cycled, headless, saved, tables, text_of
from test_import import imported, refused, warned


def content(lab, source, *options):
    """The fingerprint and the names."""
    lab.stratum("import", source, dataset := lab.fresh("dataset"), *options)
    names = {path.name: path.read_text("utf-8") for path in dataset.glob("*.txt")}
    return json.loads((dataset / "meta.json").read_text())["fingerprint"], names


def labels(lab, values, *options, suffix=".tsv"):
    """The task, the labels as they are stored, and the classes."""
    source, *edges = tables(lab, VERTICES | {"label": values}, suffix=suffix)
    lab.stratum("import", source, path := lab.fresh("dataset"), *edges, "--keep-order", *options)
    dataset = stratum.Dataset(path)
    width = 1 if dataset.task == "classes" else dataset.num_outputs
    stored = np.fromfile(path / "labels.bin", "<f4", COUNT * width).reshape(COUNT, width)
    return dataset.task, stored.tolist(), dataset.classes()


def refused_labels(lab, values, *options, suffix=".tsv"):
    return refused(lab, *tables(lab, VERTICES | {"label": values}, suffix=suffix), *options)


@pytest.fixture
def clean(lab):
    return content(lab, *tables(lab))


def test_a_clean_table_keeps_its_fingerprint(clean):
    assert clean[0] == "4520a379263bc2235f7c346044cd60f8653eb4158308adcb18d70b9595cd7ffe"


LAYOUTS = {
    "semicolons": lambda it: text_of(it, ";"),
    "tabs in a .csv": lambda it: text_of(it, "\t"),
    "Excel's sep= line": lambda it: "\ufeffsep=:\r\n" + text_of(it, ":"),
    "blank rows": lambda it: text_of(it).replace("\n", "\n  \n", 2) + "," * (len(it) - 1) + "\n",
    "names in capitals": lambda it: text_of(
        {name if name == "mass" else name.upper(): column for name, column in it.items()}
    ),
    "splits in capitals": lambda it: text_of(it).replace("train", "Train"),
    "R's write.table": lambda it: text_of({"": [at + 1 for at in ROWS]} | it, "\t")[1:],
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_layout_changes_nothing(lab, clean, layout):
    assert content(lab, *tables(lab, *map(LAYOUTS[layout], (VERTICES, EDGES)))) == clean


def test_options_settle_a_layout(lab, clean):
    commented = "# made up\n" + text_of(EDGES, " ") + '# "The end\n'
    commas = text_of(VERTICES, ";").replace(".", ",")
    for vertices, edges, option in [
        (VERTICES, commented, "--comment=#"),
        (VERTICES, text_of(EDGES, ":"), "--separator=:"),
        (commas, EDGES, "--decimal-comma"),
        (VERTICES | {"remark": ["checked"] * COUNT}, EDGES, "--ignore-column=remark"),
    ]:
        assert option.partition("=")[0] in refused(lab, *tables(lab, vertices, edges))
        assert content(lab, *tables(lab, vertices, edges), option) == clean
    thousands = commas.replace("0,125", "1.250")
    assert '"1.250"' in refused(lab, *tables(lab, thousands), "--decimal-comma")
    assert 'no column "remrak"' in refused(lab, *tables(lab), "--ignore-column=remrak")
    assert content(lab, *tables(lab, suffix=".PARQUET")) == clean


def test_a_header_that_lacks_a_name_shifts_no_columns(lab):
    edges = "source,target\n1,2,3\n5,6,7\n"
    assert "give every column a name" in refused(lab, *tables(lab, edges=edges))


def test_text_in_another_encoding_is_called_that(lab):
    arguments = tables(lab)
    arguments[0].write_text(text_of(VERTICES), "cp1252")
    assert "line 4: it is not UTF-8" in refused(lab, *arguments)


@pytest.mark.parametrize("suffix", [".csv", ".tsv"])
@pytest.mark.parametrize("last", [4, 20])
@pytest.mark.parametrize("is_first", [False, True])
def test_two_stray_quotes_swallow_no_rows(lab, clean, suffix, last, is_first):
    notes = ["It binds."] * COUNT
    notes[3], notes[last] = '"It binds.', 'So it does."'
    edges = {"note": notes} | EDGES if is_first else EDGES | {"note": notes}
    arguments = tables(lab, edges=edges, suffix=suffix)
    message = refused(lab, *arguments)
    assert "line 5" in message and "--quotes literal" in message
    assert content(lab, *arguments, "--quotes=literal") == clean
    assert imported(lab, *arguments, "--quotes=enclosing")["edges"] == COUNT - (last - 3)


def test_a_quoted_cell_may_have_several_lines(lab, clean):
    edges = EDGES | {"note": cycled('"one, two\nand three"', '"a\n\nb"')}
    assert content(lab, *tables(lab, edges=edges)) == clean


def test_a_list_without_a_header_loses_no_edge(lab, clean):
    arguments, ends = tables(lab, edges=headless(EDGES)), ["--source-column=0", "--target-column=1"]
    for options in ([], ends):
        assert "--no-header edges" in refused(lab, *arguments, *options)
        assert content(lab, *arguments, *options, "--no-header=edges") == clean
    as_pandas_names_them = tables(lab, edges="0,1\n" + headless(EDGES))
    assert content(lab, *as_pandas_names_them, *ends, "--header=edges") == clean
    assert "contradicts" in refused(lab, *arguments, "--header=edges", "--no-header=edges")


def test_no_vertex_or_pair_is_lost_for_want_of_a_header(lab, clean):
    arguments = tables(lab, headless(VERTICES))
    first_row = ["--id-column=0", "--label-column=nucleus", "--split-column=train"]
    assert "--no-header vertices" in refused(lab, *arguments, *first_row)
    places = ["--no-header=vertices", "--label-column=1", "--split-column=2"]
    assert imported(lab, *arguments, *places)["fingerprint"] == clean[0]
    pairs = saved(lab, headless(EDGES | {"split": ["train"] * COUNT}))
    arguments = [*tables(lab, {"id": ROWS}, headless(EDGES)), "--pairs", pairs, "--no-header=edges"]
    arguments += ["--source-column=0", "--target-column=1"]
    assert "--no-header pairs" in refused(lab, *arguments, "--split-column=train")
    assert imported(lab, *arguments, "--split-column=2", "--no-header=pairs")["train"] == COUNT


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_a_table_with_no_rows_is_told(lab, suffix):
    arguments = tables(lab, edges={"source": [], "target": []}, suffix=suffix)
    assert "no rows, so it gives no edges" in warned(lab, *arguments)[1]


def test_a_row_of_totals_is_no_vertex(lab):
    vertices = text_of(VERTICES) + "Total,,,54.375\n"
    assert "looks like a total" in refused(lab, *tables(lab, vertices))
    linked = tables(lab, vertices, text_of(EDGES) + "Total,3\n")
    assert imported(lab, *linked)["vertices"] == COUNT + 1


SHUFFLED = [7 * at % 97 for at in ROWS]


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_row_numbers_are_no_feature(lab, clean, suffix):
    from_one, joined = [at + 1 for at in ROWS], [at % 15 for at in ROWS]
    for numbers in [
        {"Unnamed: 0.1": ROWS, "Unnamed: 0": SHUFFLED},
        {"__index_level_0__": SHUFFLED, "__index_level_1__": joined},
        {"level_0": ROWS, "index": SHUFFLED},
        {"row_nr": ROWS},
        {"...1": from_one},
        {"X": from_one},
        {"_c0": joined},
    ]:
        assert content(lab, *tables(lab, numbers | VERTICES, suffix=suffix)) == clean, numbers


def test_what_pandas_calls_its_index_is_no_feature(lab, clean):
    note = {"pandas": json.dumps({"index_columns": ["id", "position"]})}
    table = pa.table(VERTICES | {"position": SHUFFLED}, metadata=note)
    assert content(lab, *tables(lab, table, suffix=".parquet")) == clean


def test_a_column_that_may_be_row_numbers_is_told(lab, clean):
    def having(**column):
        return tables(lab, VERTICES | column)

    assert "--ignore-column" in refused(lab, *having(X=SHUFFLED))
    assert "--ignore-column" in refused(lab, *having(index=cycled(3, 1, 4)))
    assert content(lab, *having(X=SHUFFLED), "--ignore-column=X") == clean
    assert "counts the rows" in warned(lab, *having(age=ROWS))[1]
    assert "ignores index" in warned(lab, *having(index=ROWS))[1]
    chosen = ["--feature-column=index", "--feature-column=mass"]
    assert imported(lab, *having(index=ROWS), *chosen)["features"] == 2
    for column in ({"X": cycled(3, 1, 4)}, {"index": cycled(2, 0.5)}, {"length": SHUFFLED}):
        assert imported(lab, *having(**column))["features"] == 2
        assert warned(lab, *having(**column))[1] == ""


@pytest.mark.parametrize("kind", [pa.decimal128(9, 0), pa.decimal128(9, 2), pa.float64()], ids=str)
def test_whole_numbers_are_the_same_ids_in_any_type(lab, clean, kind):
    def typed(column):
        return pa.array(map(Decimal, column)).cast(kind)

    vertices = saved(lab, VERTICES | {"id": typed(ROWS)}, ".parquet")
    edges = saved(lab, EDGES | {"target": typed(EDGES["target"])}, ".parquet")
    assert content(lab, vertices, "--edges", saved(lab, EDGES)) == clean
    assert content(lab, saved(lab, VERTICES), "--edges", edges) == clean


def test_an_id_with_a_point_finds_its_vertex_only_where_that_is_certain(lab, clean):
    floats = [float(at) for at in ROWS]
    assert content(lab, *tables(lab, edges=EDGES | {"source": floats})) == clean
    assert imported(lab, *tables(lab, VERTICES | {"id": floats}))["fingerprint"] == clean[0]
    codes = tables(lab, {"id": ["250.0", "250.1"]}, "source,target\n250,250.1\n")
    assert '"250" is not an id' in refused(lab, *codes)
    rounded = {"source": pa.array([2.0**24 + 1], pa.float32()), "target": [1]}
    arguments = tables(lab, {"id": [1, 2**24, 2**24 + 1]}, rounded, ".parquet")
    assert "is not an id" in refused(lab, *arguments)


def test_text_is_never_a_quantity_by_its_order(lab):
    targets = [(COUNT - at) / 4 for at in ROWS]
    commas = [f"{it:.2f}".replace(".", ",") for it in targets]
    for values in (commas, [f"{it} nM" for it in targets], [f"{at}%" for at in ROWS]):
        assert "is not a number" in refused_labels(lab, values, "--task=regression")
        assert "looks like quantities" in refused_labels(lab, values)
        assert labels(lab, values, "--task=classes")[2] == values
    numbers, text = (
        tables(lab, VERTICES | {"label": it, "mass": cycled(1, 5)}, suffix=".tsv")
        for it in (targets, commas)
    )
    assert imported(lab, *text, "--decimal-comma") == imported(lab, *numbers)
    many = {"id": range(5000), "label": [f"{at} nM" for at in range(5000)], "x": [1] * 5000}
    assert "row 4097" in refused(lab, *tables(lab, many | {"split": ["train"] * 5000}))
    assert "is not a number" in refused_labels(lab, cycled("high", "low"), "--task=multi-label")
    flags = labels(lab, cycled("Yes", "no"), "--task=multi-label")
    assert flags == ("multi-label", cycled([1], [0]), [])


@pytest.mark.parametrize(
    ("values", "separator"),
    [
        (["a|b", "a", "b|a", "c"], "|"),
        (["a; b", "a", "b;a", "c"], ";"),
        (["['a', 'b']", "['a']", "['b', 'a']", "['c']"], ","),
    ],
)
def test_a_label_may_list_names(lab, values, separator):
    assert f"--label-separator '{separator}'" in refused_labels(lab, cycled(*values))
    expected = "multi-label", cycled([1, 1, 0], [1, 0, 0], [1, 1, 0], [0, 0, 1]), [*"abc"]
    option = f"--label-separator={separator}"
    assert labels(lab, cycled(*values), option) == expected
    assert (
        labels(lab, cycled([*"ab"], ["a"], [*"ba"], ["c"]), option, suffix=".parquet") == expected
    )
    assert labels(lab, cycled(*values), "--task=classes")[2] == values


def test_a_vertex_that_lists_nothing_has_unknown_labels(lab):
    stored = labels(lab, cycled("a|b", "", "[]"), "--label-separator=|")[1]
    np.testing.assert_array_equal(stored, cycled([1, 1], [np.nan] * 2, [0, 0]))


def test_lists_of_flags_may_be_text(lab):
    expected = "multi-label", cycled([0, 1], [1, 1]), []
    assert labels(lab, cycled("[0, 1]", "[1. 1.]")) == expected


def test_codes_that_look_like_numbers_are_not_taken_for_them(lab):
    for codes, suffix in [(["1.1", "1.10", "2.7"], ".tsv"), (["1.1", "2.7", "3.4"], ".parquet")]:
        assert "--task classes" in refused_labels(lab, cycled(*codes), suffix=suffix)
        found = labels(lab, cycled(*codes), "--task=classes", suffix=suffix)
        assert found == ("classes", cycled([0], [1], [2]), codes)
        assert labels(lab, cycled(*codes), "--task=regression", suffix=suffix)[0] == "regression"


@pytest.mark.parametrize(
    "names",
    [
        ["T cell, naive", "T cell, memory", "T cell"],
        ["2.7.11.1", "1.1.1.1"],
        ["3'UTR", "5'UTR"],
        ["CD4+", "CD4-"],
        ["(0,10]", "(10,20]"],
    ],
)
def test_ordinary_names_are_classes_unasked(lab, names):
    assert labels(lab, cycled(*names))[::2] == ("classes", names)


@pytest.mark.parametrize("slip", ["Nucleus", "nucleus.", "nucleus\0", "\uff4eucleus"], ids=ascii)
def test_names_that_are_nearly_the_same_need_a_decision(lab, clean, slip):
    values = [*VERTICES["label"][:-3], slip, *VERTICES["label"][-2:]]
    assert "--similar-names" in refused_labels(lab, values)
    assert (
        content(lab, *tables(lab, VERTICES | {"label": values}), "--similar-names=merge") == clean
    )
    assert labels(lab, values, "--similar-names=keep")[2][3:] == [slip]
    typed = tables(lab, edges=EDGES | {"type": values})
    assert "--similar-names" in refused(lab, *typed, "--type-column=type")


def test_an_accent_is_the_same_however_it_is_stored(lab, clean):
    values = ["nucleus", "membrane", "Golgi e\u0301", *VERTICES["label"][3:]]
    assert content(lab, *tables(lab, VERTICES | {"label": values})) == clean


def test_python_takes_the_same_options(lab, clean):
    vertices = text_of(VERTICES | {"note": ['"x'] * COUNT}, ":").replace(".", ",")
    dataset = stratum.Dataset.from_tables(
        saved(lab, vertices),
        saved(lab, "% edges\n" + headless(EDGES)),
        lab.fresh("dataset"),
        ignore_column="note",
        similar_names="merge",
        no_header="edges",
        header=["vertices"],
        separator=":",
        comment="%",
        quotes="literal",
        decimal_comma=True,
    )
    assert dataset.fingerprint == clean[0]


@pytest.mark.parametrize(
    "name",
    [
        "Unnamed: 0_x",
        "Unnamed: 0_1",
        "Unnamed: 1",
        "index_right",
        "level_1",
        "_duplicated_0",
        "column00",
        "row_number() OVER ()",
    ],
)
def test_row_numbers_are_known_after_a_join_or_a_second_reading(lab, clean, name):
    assert content(lab, *tables(lab, VERTICES | {name: ROWS})) == clean


def test_names_near_those_of_row_numbers_stay_features(lab):
    near = dict.fromkeys(["level_1", "index_x", "column02", "_x", "X_1"], cycled(0, 1))
    assert imported(lab, *tables(lab, near | VERTICES))["features"] == 6


@pytest.mark.parametrize(
    "numbers",
    [ROWS, [7 * at % COUNT for at in ROWS], [5 * at // 2 for at in ROWS]],
    ids=["counting", "shuffled", "filtered"],
)
def test_an_index_under_a_name_of_the_users_is_not_trained_on(lab, clean, numbers):
    arguments = tables(lab, {"no": numbers} | VERTICES)
    assert "--ignore-column" in refused(lab, *arguments)
    assert content(lab, *arguments, "--ignore-column=no") == clean
    places = ["--no-header=vertices", "--id-column=1", "--label-column=2", "--split-column=3"]
    assert "row numbers" in refused(
        lab, *tables(lab, headless({"no": numbers} | VERTICES)), *places
    )
    measured = {"length": [100 + 37 * it for it in numbers]}
    assert imported(lab, *tables(lab, measured | VERTICES))["features"] == 2


def test_row_numbers_are_not_taken_for_sources(lab, clean):
    arguments = [*tables(lab, edges=headless({"": ROWS} | EDGES)), "--no-header=edges"]
    assert "--source-column 1 --target-column 2" in refused(lab, *arguments)
    assert content(lab, *arguments, "--source-column=1", "--target-column=2") == clean
    counted = [*tables(lab, edges=headless(EDGES | {"count": [1] * COUNT})), "--no-header=edges"]
    assert content(lab, *counted, "--source-column=0") == clean
    assert imported(lab, *counted, "--weight-column=2")["edges"] == COUNT


def test_a_named_index_in_parquet_is_used_or_told(lab, clean):
    def indexed(columns, index):
        table = pa.table(columns, metadata={"pandas": json.dumps({"index_columns": [index]})})
        return tables(lab, table, suffix=".parquet")

    assert "--feature-column" in refused(lab, *indexed(VERTICES | {"year": cycled(1, 5)}, "year"))
    assert "ignores gene" in warned(lab, *indexed(VERTICES | {"gene": cycled("p53")}, "gene"))[1]
    assert content(lab, *indexed(VERTICES, "mass")) == clean
    rest = {name: column for name, column in VERTICES.items() if name != "id"}
    ids = {"kind": "range", "name": "id", "start": 0, "stop": COUNT, "step": 1}
    assert content(lab, *indexed(rest, ids)) == clean
    assert 'no column "id"' in refused(lab, *indexed(rest, ids | {"stop": COUNT + 1}))


def test_an_id_may_have_an_exponent_unless_it_was_rounded(lab):
    def linking(source):
        return tables(lab, {"id": [100000, 1234570]}, {"source": [source], "target": [1234570]})

    for source in ("1e+05", f"{100000:.18e}"):
        assert content(lab, *linking(source)) == content(lab, *linking(100000))
    assert "is not an id" in refused(lab, *linking(f"{1234567:g}"))


def test_binary_ids_join_to_their_text(lab):
    ids = [uuid.UUID(bytes=bytes([0x80 + at] * 16)) for at in ROWS]
    for kind, spell in [(pa.uuid(), str), (pa.binary(), lambda it: it.hex)]:
        edges = saved(lab, {end: [spell(ids[at]) for at in EDGES[end]] for end in EDGES})
        binary = {"id": pa.array([it.bytes for it in ids], kind)}
        binary["label"] = pa.array([it.encode() for it in VERTICES["label"]])
        text = saved(lab, VERTICES | {"id": map(spell, ids)})
        found = content(lab, saved(lab, VERTICES | binary, ".parquet"), "--edges", edges)
        assert found == content(lab, text, "--edges", edges)


def test_a_split_may_be_nan(lab):
    nan, empty = (tables(lab, VERTICES | {"split": cycled("train", it)}) for it in ("NaN", ""))
    assert content(lab, *nan) == content(lab, *empty)


@pytest.mark.parametrize("separator", ", /+&")
def test_lists_are_known_though_no_name_stands_alone(lab, separator):
    values = cycled(*map(separator.join, ["ab", "bc", "ca", "abc"]))
    assert f"--label-separator '{separator}'" in refused_labels(lab, values)
    assert labels(lab, values, f"--label-separator={separator}")[2] == [*"abc"]


@pytest.mark.parametrize(
    "names", [["A/A", "A/G", "G/A", "G/T", "T/A"], ["A", "B", "A/B"], ["(+)", "(-)"]]
)
def test_names_with_marks_in_them_stay_classes(lab, names):
    assert labels(lab, cycled(*names))[::2] == ("classes", names)


def test_labels_as_python_prints_them(lab):
    for values in (["('a',)", "('a', 'b')"], ["[np.str_('a')]", "[np.str_('a'), np.str_('b')]"]):
        assert "--label-separator ','" in refused_labels(lab, cycled(*values))
        found = labels(lab, cycled(*values), "--label-separator=,")
        assert found == ("multi-label", cycled([1, 0], [1, 1]), [*"ab"])
    assert "looks like quantities" in refused_labels(lab, cycled("tensor(1.5)", "tensor(-2.5)"))


def test_a_separator_that_is_missing_or_wrong_is_told(lab):
    assert "--label-separator" in refused_labels(lab, cycled("3", "4|5"))
    assert "still a list" in refused_labels(lab, cycled("['a', 'b']"), "--label-separator=|")
    arguments = tables(lab, VERTICES | {"label": cycled("a;b", "a")})
    assert "--label-separator ';'" in warned(lab, *arguments, "--label-separator=|")[1]


def test_codes_that_differ_by_leading_zeros_are_not_merged(lab):
    assert '"01" and "1" are one number' in refused_labels(lab, cycled("01", "1", "0"))
    assert labels(lab, cycled("00", "01"))[:2] == ("classes", cycled([0], [1]))


@pytest.mark.parametrize("suffix", [".tsv", ".parquet"])
@pytest.mark.parametrize("mark", ["?", "-", "--", ".", "n.a.", "Unknown", "(missing)", "#REF!"])
def test_a_placeholder_is_no_class_unasked(lab, mark, suffix):
    def having(label):
        columns = {"label": cycled("a", label, "b"), "split": cycled("train", "", "test")}
        return tables(lab, VERTICES | columns, suffix=suffix)

    for options in ([], ["--task=classes"], ["--label-separator=|"]):
        assert f"--missing-label='{mark}'" in refused(lab, *having(mark), *options)
    assert content(lab, *having(mark), f"--missing-label={mark}") == content(lab, *having(""))
    assert labels(lab, cycled("a", mark), f"--class-name={mark}")[2] == ["a", mark]


def test_a_usual_marker_may_be_a_class(lab):
    assert labels(lab, cycled("None", "Mild"), "--class-name=None")[2] == ["None", "Mild"]


@pytest.mark.parametrize(
    "values",
    [
        cycled("USD 1.5", "USD 2", "EUR 0.25"),
        cycled("USD1.5", "USD2.5"),
        cycled("pH 7.4", "pH 6.5", "neutral"),
        [f"USD {3 * at}" for at in ROWS],
        [f"Rs.{at}.50" for at in ROWS],
    ],
    ids=lambda it: it[0],
)
def test_an_amount_is_no_class_unasked(lab, values):
    assert "looks like quantities" in refused_labels(lab, values)
    assert labels(lab, values, "--task=classes")[2] == list(dict.fromkeys(values))


@pytest.mark.parametrize("codes", ["1.1 2.7 3.4", "1.1 1.2 1.3", "250.0 250.1 401.9"])
def test_fractions_that_repeat_as_codes_do_are_no_targets_unasked(lab, codes):
    values = cycled(*codes.split())
    assert "--task classes" in refused_labels(lab, values)
    assert labels(lab, values, "--task=classes")[2] == codes.split()
    assert labels(lab, values, "--task=regression")[0] == "regression"


@pytest.mark.parametrize("joined", ["a/b", "a+b", "a & b", "a and b", "a,z", "a/z", "y|z"])
def test_one_row_that_lists_labels_is_noticed(lab, joined):
    values = [*cycled("a", "b")[1:], joined]
    separator = refused_labels(lab, values).split("--label-separator '")[1].split("'")[0]
    task, stored, _ = labels(lab, values, f"--label-separator={separator}")
    assert (task, sum(stored[-1])) == ("multi-label", 2)


def large(lab, count, **columns):
    plain = {"id": range(count), "label": [0] * count, "split": ["train"] * count}
    return tables(lab, plain | {"mass": [0.5] * count} | columns)


@pytest.mark.parametrize(("count", "drawn_from"), [(30, 30), (300, 1000), (6000, 6000)])
def test_shuffled_row_numbers_are_noticed_in_any_column(lab, count, drawn_from):
    arguments = large(lab, count, place=np.random.default_rng(0).permutation(drawn_from)[:count])
    assert "--ignore-column" in refused(lab, *arguments)
    assert content(lab, *arguments, "--ignore-column=place") == content(lab, *large(lab, count))


@pytest.mark.parametrize("count", [200, 6000])
def test_ordinary_columns_raise_no_doubt(lab, count):
    random = np.random.default_rng(0)
    features = {
        "length": random.lognormal(6, 1, count).astype(int),
        "time": 1_700_000_000 + random.permutation(count),
    }
    for task, values in [
        ("regression", random.integers(1, 11, count) / 2),
        ("regression", random.normal(7, 1, count).round(1)),
        ("regression", random.lognormal(1, 1, count).round(2)),
        ("regression", np.log1p(random.poisson(3, count))),
        ("regression", random.random(count).round(3) * (random.random(count) < 0.1)),
        ("classes", [f"cluster {it}" for it in random.integers(40, size=count)]),
        ("classes", random.choice(["E11.9", "I10", "C50.1"], count)),
        ("classes", random.choice(["none", "mild", "non-mild", "Na"], count)),
        ("classes", random.choice(["T cell", "CD4+ T cell"], count, p=[0.95, 0.05])),
    ]:
        assert task in imported(lab, *large(lab, count, label=values, **features))["labels"]
