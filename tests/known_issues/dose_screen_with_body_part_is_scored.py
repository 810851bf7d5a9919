"""I3: a dose screen that is stored as a CR image must be ineligible, also if its description names the body part.

The control omits the body part.
"""

from eligibility_support import check_eligibility

DESCRIPTIONS = [("Chest ", "Radiation Dose"), ("Thorax ", "Dosis"), ("Chest ", "Dose Protocol")]
ATTRIBUTES = {"ViewPosition": "", "ImageType": ["DERIVED", "SECONDARY"]}

check_eligibility(
    [{**ATTRIBUTES, "SeriesDescription": body_part + text} for body_part, text in DESCRIPTIONS],
    [{**ATTRIBUTES, "SeriesDescription": text} for _, text in DESCRIPTIONS],
    is_score_expected=False,
)
