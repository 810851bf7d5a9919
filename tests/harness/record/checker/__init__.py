"""What a record implies, for the rules."""
