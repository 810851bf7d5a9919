"""The vendor's commands against real servers."""

import json


def test_publish_roll_back_and_retire(run_twinfer, start_cluster, write_model):
    with start_cluster(pairs=2, round_trip_ms=0) as cluster:

        def run_command(*arguments, **options):
            return run_twinfer("model", *arguments, "--cluster", cluster.file, "--json", **options)

        def publish_model(path, *flags):
            return json.loads(run_command("publish", path, *flags).stdout)["model_version"]

        def get_states():
            versions = json.loads(run_command("list").stdout)["versions"]
            return {version["model_version"]: (version["state"], version["ready_pair_count"]) for version in versions}

        first = publish_model(write_model("tiny", 1), "--activate")
        path = write_model("tiny", 2)
        second = publish_model(path)
        assert get_states() == {first: ("active", 2), second: ("published", 2)}
        assert publish_model(path, "--activate") == second
        assert "is active" in run_command("retire", second, check=False).stderr

        run_command("activate", first)
        run_command("retire", second)
        assert get_states() == {first: ("active", 2), second: ("retired", 0)}
        assert "is retired" in run_command("publish", path, check=False).stderr
        assert publish_model(path, "--new-version") not in (first, second)
