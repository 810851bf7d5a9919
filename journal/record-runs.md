# Runs of the record checker
