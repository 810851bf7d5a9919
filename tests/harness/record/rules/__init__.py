"""Each `check_` function adds the violations of some promises to a History."""
