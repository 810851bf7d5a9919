"""Changes of a local cluster's organisations and certificates."""

import json

from conftest import edit_file


def issue_certificate(cluster, organisation, name, role="vendor"):
    """Returns the flags that select the new credentials."""
    prefix, authority = (cluster.directory / "credentials" / stem for stem in (name, f"{organisation}-ca"))
    subject = ["--role", role, "--name", name]
    cluster.run_twinfer(
        "certificate", "request", *subject, "--private-key", f"{prefix}.key", "--output", f"{prefix}.csr"
    )
    issuer = ["--ca-certificate", f"{authority}.crt", "--ca-private-key", f"{authority}.key"]
    cluster.run_twinfer("certificate", "issue", f"{prefix}.csr", *subject, *issuer, "--output", f"{prefix}.crt")
    return ["--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]


def add_vendor(cluster, organisation):
    authority = cluster.directory / f"credentials/{organisation}-ca.crt"
    files = ["--certificate", authority, "--private-key", authority.with_suffix(".key")]
    cluster.run_twinfer("certificate", "create-authority", "--organisation", organisation, *files)
    table = f"name = '{organisation}'\nroles = ['vendor']\nca_certificate = '''{authority.read_text()}'''"
    cluster.file.write_text(f"{cluster.file.read_text()}\n[[organisations]]\n{table}\n")
    cluster.run_command("reload")
    return issue_certificate(cluster, organisation, organisation)


def revoke_certificate(cluster, name, organisation):
    certificate = cluster.directory / f"credentials/{name}.crt"
    serial_number = json.loads(cluster.run_twinfer("certificate", "show", certificate, "--json").stdout)[
        "serial_number"
    ]
    edit_file(cluster.file, f"name = '{organisation}'", rf"\g<0>\nrevoked_serial_numbers = ['{serial_number}']")
    cluster.run_command("reload")


def grant_monitor_role(cluster, organisation):
    """Returns the flags that select a monitor of the organisation."""
    edit_file(cluster.file, rf"name = '{organisation}'\nroles = \[", r"\g<0>'monitor', ")
    cluster.run_command("reload")
    return issue_certificate(cluster, organisation, f"{organisation}-monitor", "monitor")
