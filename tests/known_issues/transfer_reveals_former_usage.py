"""After a model name's transfer, the new owner's monitor sees the former vendor's usage, and that vendor's sees none.

With --control, `model_names` names the same owner.
"""

import json
import re

from lifecycle_support import IS_CONTROL, compile_model, create_scan, run_check, run_twinfer, start_cluster


def check_promise(directory):
    with start_cluster(directory / "cluster", 1) as cluster:
        cluster.add_organisation("rival", "vendor")
        text = re.sub(r"roles = \[ ?'vendor' ?\]", "roles = ['vendor', 'monitor']", cluster.file.read_text())
        cluster.file.write_text(text)
        cluster.reload_nodes()
        monitors = {name: cluster.issue_certificate(name, f"{name}-monitor", "monitor") for name in ("vendor", "rival")}

        def query_usage(name):
            return json.loads(run_twinfer("usage", "--cluster", cluster.file, "--json", *monitors[name]).stdout)[
                "usage"
            ]

        cluster.publish_version(compile_model(directory, 0), "--activate")
        assert "logits" in cluster.infer_scan(create_scan(directory))
        assert query_usage("vendor") and not query_usage("rival")
        cluster.edit_cluster_file(
            f"\nname = '{'vendor' if IS_CONTROL else 'rival'}'", r"\g<0>\nmodel_names = ['chest']"
        )
        cluster.reload_nodes()
        cluster.run_model_command(
            "publish",
            compile_model(directory, 1),
            "--activate",
            *([] if IS_CONTROL else cluster.issue_certificate("rival", "rival")),
        )
        own_rows, other_rows = query_usage("vendor"), query_usage("rival")
        return bool(
            own_rows
        ) and not other_rows, f"the vendor that served the scan sees {own_rows}, the other {other_rows}"


run_check(check_promise)
