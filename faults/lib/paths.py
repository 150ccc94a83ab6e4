"""Where the scripts find the checkout, and the programs and data that they use."""

import pathlib

ROOT = pathlib.Path(__file__).resolve().parents[2]
FIXTURES = ROOT / "faults/fixtures"
