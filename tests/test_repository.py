"""The order of the modules, and the links between the documents."""

import re

from conftest import REPOSITORY

SOURCE_DIRECTORY = REPOSITORY / "src"


def read_documented_modules():
    text = (REPOSITORY / "docs/internals/architecture.md").read_text().split("## Modules")[1].split("\n## ")[0]
    return re.findall(r"^\| `(\w+)` \|", text, re.MULTILINE)


def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def read_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_the_module_table_lists_every_module_in_build_order():
    built_modules = re.search(r"foreach\(module ([^)]*)\)", (REPOSITORY / "CMakeLists.txt").read_text())[1].split()
    assert read_documented_modules() == built_modules
    assert sorted(built_modules) == sorted(path.name for path in SOURCE_DIRECTORY.iterdir() if path.is_dir())


def test_a_module_includes_only_earlier_modules_and_the_product_includes_no_fake():
    modules = read_documented_modules()
    violations = []
    for index, module in enumerate(modules):
        paths = [path for pattern in ("*.cc", "*.h") for path in (SOURCE_DIRECTORY / module).rglob(pattern)]
        assert paths
        for path in paths:
            name = path.relative_to(SOURCE_DIRECTORY).as_posix()
            is_product = not re.search(r"/testing/|_(test|benchmark)\.cc$", name)
            for header in re.findall(r'^#\s*include ["<](.*)[">]', path.read_text(), re.MULTILINE):
                is_later = header.split("/")[0] in modules[index + 1 :]
                if is_later or ".." in header or (is_product and "/testing/" in header):
                    violations.append(f"{name} includes {header}")
    assert violations == []


def test_a_layer_of_the_gateway_includes_only_earlier_layers_and_only_the_spool_has_sql():
    layers = ["core", "rendering", "reconciliation", "spool", "evaluation", "recovery", "intake", "dicom", "delivery"]
    layers += ["http", "."]
    violations = []
    for path in (path for pattern in ("*.cc", "*.h") for path in (SOURCE_DIRECTORY / "gateway").rglob(pattern)):
        layer, text = path.parent.relative_to(SOURCE_DIRECTORY / "gateway").as_posix(), path.read_text()
        if layer == "testing" or path.name.endswith("_test.cc"):
            continue
        for included_layer in re.findall(r'^#include "gateway/(\w+(?=/)|)', text, re.MULTILINE):
            if layers.index(included_layer or ".") > layers.index(layer):
                violations.append(f"{layer}/{path.name} includes {included_layer or 'the top layer'}")
        if layer != "spool" and re.search(r"\b(query_rows|query_ids|execute_statement)\(|transaction.send_query", text):
            violations.append(f"{layer}/{path.name} runs SQL")
    assert violations == []


def test_the_readme_lists_every_page():
    table = (REPOSITORY / "README.md").read_text().split("## Documentation")[1]
    pages = {path.relative_to(REPOSITORY).as_posix() for path in (REPOSITORY / "docs").rglob("*.md")}
    runbook_pages = {page for page in pages if page.startswith("docs/guides/operations/")}
    assert set(re.findall(r"\((docs/.*?)\)", table)) == pages - runbook_pages
    guide = (REPOSITORY / "docs/guides/operator.md").read_text()
    assert {f"docs/guides/{name}" for name in re.findall(r"\((operations/.*?\.md)", guide)} == runbook_pages


def test_every_relative_link_reaches_a_file_and_a_heading():
    patterns = ("*.md", "docs/**/*.md", "journal/**/*.md", "models/*.md")
    paths = [path for pattern in patterns for path in REPOSITORY.glob(pattern)]
    links = [(path, link) for path in paths for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))]
    assert links
    broken_links = []
    for path, link in links:
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in read_anchors(target)):
            broken_links.append(f"{path.relative_to(REPOSITORY)}: {link}")
    assert broken_links == []
