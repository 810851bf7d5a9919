"""A gateway keeps getting results over its open connections after its hospital's listed CA has expired.

With --control, the gateway's own certificate expires instead. The servers' 30 s timer must close the connections.
"""

import datetime
import re
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from harness.cluster import get_server_names
from operations_support import Gateway, classify_scan, run_script, run_twinfer, start_cluster, stop_node, write_scan
from small_models import compile_linear_model


def check_promise(directory, is_control):
    with start_cluster(directory, "--dealers", 2, "--gateways", 1) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        gateway, credentials = Gateway(cluster), cluster.directory / "credentials"
        stop_node(cluster, gateway.name)
        name = re.search(r"credentials/([\w-]+)\.crt", gateway.config_file.read_text())[1]
        authority, leaf = credentials / "hospital0-ca", credentials / name
        (directory / "index").touch()
        (directory / "ca.cnf").write_text(
            "[ca]\ndefault_ca=main\n[main]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
            "policy=policy\ncopy_extensions=copy\n[policy]\n"
        )
        subject = leaf if is_control else authority
        expiry_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=12)
        for command in (
            f"x509 -x509toreq -copy_extensions copy -in {subject}.crt -key {subject}.key -out short.csr",
            f"ca -batch -notext -preserveDN -config ca.cnf -in short.csr -keyfile {authority}.key -out short.crt "
            f"-enddate {expiry_time:%y%m%d%H%M%SZ} " + (f"-cert {authority}.crt" if is_control else "-selfsign"),
        ):
            subprocess.run(["openssl", *command.split()], cwd=directory, check=True)
        certificate = (directory / "short.crt").read_text()
        if is_control:
            Path(f"{leaf}.crt").write_text(certificate)
        else:
            text = cluster.file.read_text()
            tables = {table["name"]: table for table in tomllib.loads(text)["organisations"]}
            assert tables["hospital0"]["ca_certificate"] in text
            cluster.file.write_text(text.replace(tables["hospital0"]["ca_certificate"], certificate))
            cluster.send_signal(get_server_names(0), signal.SIGHUP)
            time.sleep(0.5)
        cluster.restart_node(gateway.name)
        assert classify_scan(gateway, directory) == "succeeded"
        time.sleep(43)
        status, body = gateway.submit_scan(write_scan(directory, 1).read_bytes())
        state = gateway.read_request(body["request_id"], 3)[1]["status"] if status < 300 else status
        flags = ["--certificate", f"{leaf}.crt", "--private-key", f"{leaf}.key", "--model", "chest"]
        result = run_twinfer("infer", write_scan(directory), "--cluster", cluster.file, *flags, check=False)
        return state != "succeeded", f"over 30 s after the expiry: {state}; a new client gets {result.stderr.strip()!r}"


run_script(check_promise)
