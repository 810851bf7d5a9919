"""I4: a decubitus, oblique or lateral image must be ineligible, whatever else its description mentions.

The control omits the suffix of each description.
"""

from eligibility_support import check_eligibility

CASES = [
    ("AP", "SeriesDescription", "Chest decubitus AP", " + grid"),
    ("AP", "SeriesDescription", "Chest oblique AP", " + grid"),
    ("PA", "SeriesDescription", "Chest RAO PA", " & ribs"),
    ("", "ProtocolName", "Chest decubitus AP", " + grid"),
    ("", "ProtocolName", "Chest lateral", " arms in front"),
]

check_eligibility(
    [{"ViewPosition": view, keyword: text + suffix} for view, keyword, text, suffix in CASES],
    [{"ViewPosition": view, keyword: text} for view, keyword, text, _ in CASES],
    is_score_expected=False,
)
