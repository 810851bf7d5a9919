# Tests that span modules. Multi-process tests are in Python and run with pytest.
