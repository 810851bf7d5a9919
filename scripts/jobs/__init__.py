"""The jobs of scripts/test and scripts/check. These modules use only the standard library."""
