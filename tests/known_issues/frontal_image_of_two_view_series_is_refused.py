"""I4: a PA image whose Series Description means "posteroanterior and lateral" must be scored.

The control omits the lateral view from each description.
"""

from eligibility_support import check_eligibility

DESCRIPTIONS = [
    ("胸部后前位", "及侧位"),
    ("胸部後前位", "+側位"),
    ("흉부 후전면", " 및 측면"),
    ("Hrudník zadopřední", " a boční"),
    ("Klatka piersiowa tylno-przednie", " i boczne"),
    ("Thorax achter-voorwaarts", " en dwars"),
    ("Akciğer arka-ön", " ve yan"),
    ("ОГК передняя", " и боковая"),
]

check_eligibility(
    [{"ViewPosition": "PA", "SeriesDescription": frontal + lateral} for frontal, lateral in DESCRIPTIONS],
    [{"ViewPosition": "PA", "SeriesDescription": frontal} for frontal, _ in DESCRIPTIONS],
    is_score_expected=True,
)
