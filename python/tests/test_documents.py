"""Keeps the documents true to the tree: their links lead somewhere, and the code and the tests that they name exist."""

import re
from pathlib import Path

from open_bugs import EVIDENCE

from outside.reproduce import bug_of, open_scripts

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = ["bench", "crates", "docs", "examples", "journal", "outside", "scenarios"]
DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("fuzz/*.md"), *(p for at in FOLDERS for p in (ROOT / at).rglob("*.md"))]
MAPS = [ROOT / "docs/architecture.md", ROOT / "docs/promises.md"]


def prose(document):
    return re.sub(r"(?ms)^```.*?^```", "", document.read_text(encoding="utf-8"))


def links(document):
    """Each relative link's text, file and anchor."""
    for text, target in re.findall(r"\[([^\[\]]*)\]\(([^)\s]+)\)", prose(document)):
        if not re.match(r"[a-z]+:", target):
            path, _, anchor = target.partition("#")
            yield " ".join(text.split()), (document.parent / path).resolve() if path else document, anchor


def anchors(document):
    """As GitHub makes them from headings."""
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in re.findall(r"(?m)^#+ (.*)", prose(document))}


def defines(file, text):
    """A link's text is the file's name or an item in it, in backticks, or else a test's name with spaces in it."""
    source = file.read_text(encoding="utf-8")
    if not text.startswith("`"):
        name = text.replace(" ", "_")
        # The last is an entry of the fault tests' `played_both_ways!`.
        return re.search(rf'#\[test\]\s+fn {name}\(|def test_{name}\(|\b{name}: "', source)
    *owners, name = re.split(r"::|\.", text.strip("`"))
    is_item = re.search(rf"\b(fn|struct|enum|trait|def|class) {name}\b", source)
    return text == f"`{file.name}`" or (
        is_item and all(re.search(rf"(impl|for|class) {it}\b", source) for it in owners)
    )


def test_every_link_leads_to_a_file_and_a_heading_that_exist():
    broken = [
        f"{document}: {file}#{anchor}"
        for document in DOCUMENTS
        for _, file, anchor in links(document)
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]
    assert broken == []


def test_the_architecture_and_the_promises_name_only_code_and_tests_that_exist():
    for document in MAPS:
        named = [(text, file) for text, file, _ in links(document) if file.suffix in {".rs", ".py"}]
        assert named
        assert [f"{text} in {file}" for text, file in named if not defines(file, text)] == []


def test_every_path_that_a_guide_names_exists():
    """The journal is left out, since it speaks of earlier commits."""
    bases = [ROOT, ROOT / "crates/protocol/src", ROOT / "crates/node/src"]
    missing = [
        f"{document}: {path}"
        for document in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]
        for path in re.findall(r"`((?:crates|python|bench|scenarios|fuzz)/[\w./-]*|[\w/]+\.rs)`(?!\])", prose(document))
        if not any((base / path).exists() for base in bases)
    ]
    assert missing == []


def test_every_script_that_a_guides_commands_run_exists():
    commands = r"python3? -m ((?:bench|examples|outside)[\w.]*\w)|(?<![\w/.])((?:bench|scenarios|\.ci)/[a-z][\w./-]*\w)"
    missing = [
        f"{document}: {module or path}"
        for document in [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *ROOT.glob("docs/*.md")]
        for module, path in re.findall(commands, document.read_text(encoding="utf-8"))
        if not any((ROOT / f"{path or module.replace('.', '/')}{end}").exists() for end in ("", ".py"))
    ]
    assert missing == []


def test_each_index_lists_every_page_of_its_folder():
    for index in [ROOT / "docs/README.md", ROOT / "journal/README.md", ROOT / "journal/bugs/README.md"]:
        assert set(index.parent.glob("*.md")) - {file for _, file, _ in links(index)} == {index}


def test_the_bugs_that_are_not_fixed_are_those_with_an_expected_failure_and_are_among_the_known_issues():
    pages = {page: page.read_text(encoding="utf-8") for page in (ROOT / "journal/bugs").glob("*-*.md")}
    limits = {page for page, text in pages.items() if "\n**A limit.**" in text}
    closed = limits | {page for page, text in pages.items() if "\n**Fixed.**" in text}
    left = {page: re.match(r"# ([^:]+):", text)[1] for page, text in pages.items() if page not in closed}
    assert set(left) - {file for _, file, _ in links(ROOT / "README.md")} == set()
    assert limits - {file for _, file, _ in links(ROOT / "docs/limits.md")} == set()
    tests = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("python/tests/*.py")]
    marks = r'(?:expected = "known issue |raises=KnownIssue, reason=")(LIMIT|[A-Z]+ \d+)'
    expected = {bug for test in tests for bug in re.findall(marks, test.read_text(encoding="utf-8"))}
    expected |= {re.sub("-0*", " ", bug.upper()) for bug in set(map(bug_of, open_scripts())) & set(EVIDENCE)}
    reproduced = {bug for page, bug in left.items() if "**No test reproduces it.**" not in pages[page]}
    # What is left of CHECK 4 is HOLE 3.
    assert expected == reproduced - {"CHECK 4"}
