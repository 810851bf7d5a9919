"""The nodes, links, databases and peers of a run."""
