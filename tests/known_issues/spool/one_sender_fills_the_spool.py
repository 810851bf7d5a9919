"""One sender may fill only a part of what its priority may use of `spool_limit_mib` and `result_limit_mib`.

Sender `first` sends DICOM images that the PACS does not have, each after the previous one's result, until it is
refused. Sender `second` then sends one image. With `--results`, the PACS has the images, and result_limit_mib is
the limit. `--control` stops the servers, so that the first sender's requests stay pending.
"""

import signal
import sys
import time

from spool_site import Gateway, create_scan, encode_dataset, require_condition, run_check, run_site

TOKENS = {"first": "a" * 24, "second": "b" * 24}


def check_promise(directory, is_control):
    is_result_limit = "--results" in sys.argv
    (directory / "tokens").write_text("".join(f"{name} {token}\n" for name, token in TOKENS.items()))
    Gateway.default_headers = {"Authorization": f"Bearer {TOKENS['first']}"}
    settings = ["result_limit_mib=2" if is_result_limit else "spool_limit_mib=2", f"http.token_file={directory}/tokens"]
    with run_site(directory, settings) as site:
        gateway = site.gateway
        if is_control:
            site.cluster.stop_nodes(["pair0-party1"], signal.SIGKILL)
        for accepted_count in range(2000):
            scan = create_scan(accepted_count, PatientID=f"P{accepted_count}")
            site.pacs.index.add_instances(*[scan] * is_result_limit)
            _, request_id, cause = gateway.store_instance(encode_dataset(scan))
            if not request_id:
                break
            gateway.read_request(request_id, 0 if is_control else 30)
        require_condition("the spool is full" in str(cause), f"the first sender meets the limit, not {cause}")
        time.sleep(2)
        usage = gateway.send_request("/v1/status")[1]["spool"]
        fraction = (
            usage["result_bytes"] / usage["result_limit_bytes"]
            if is_result_limit
            else usage["used_bytes"] / usage["limit_bytes"]
        )
        gateway.default_headers = {"Authorization": f"Bearer {TOKENS['second']}"}
        site.pacs.index.add_instances(scan := create_scan(1, PatientID="SECOND"))
        status, request_id, cause = gateway.store_instance(scan)
    summary = (
        f"{accepted_count} images of one sender use {fraction:.1%} of the limit; another sender's first image gets "
        f"{status}"
    )
    return bool(request_id), summary + (f": {cause[:60]}" if cause else "")


run_check(check_promise)
