"""Copies the site's pages into a folder, laid out as here, so that the same links work in both."""

import re
import shutil
import sys
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PATTERNS = ["*.md", "docs/*.md", "docs/*.png", "journal/**/*.md", "journal/*.png"]
PUBLISHED = {path for pattern in PATTERNS for path in ROOT.glob(pattern)}
RELATIVE_LINK = re.compile(r"\[([^\]]+)\]\(([\w./-]+)\)")


def for_the_site(page: Path, link: re.Match[str]) -> str:
    """A link to source code becomes its path, since the site has none."""
    text, target = link.groups()
    path = (page.parent / target).resolve()
    if path in PUBLISHED:
        return link[0]
    if path / "README.md" in PUBLISHED:
        return f"[{text}]({target}/README.md)"
    if not path.exists():
        sys.exit(f"{page.relative_to(ROOT)} links to {target}, which does not exist")
    name = str(path.relative_to(ROOT))
    return text if name in text else f"{text} (`{name}`)"


def gather(folder: Path) -> None:
    for path in sorted(PUBLISHED):
        is_an_entry = path.is_relative_to(ROOT / "journal") and path.suffix == ".md"
        index = path.with_name("README.md")
        if is_an_entry and path != index and f"({path.name})" not in index.read_text():
            sys.exit(f"{index.relative_to(ROOT)} needs a line for {path.name}")
        copy = folder / path.relative_to(ROOT)
        copy.parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".md":
            copy.write_text(RELATIVE_LINK.sub(partial(for_the_site, path), path.read_text()))
        else:
            shutil.copy(path, copy)


if __name__ == "__main__":
    gather(Path(sys.argv[1]))
