"""Each planter breaks one promise in a record, to test the rules."""
