"""The relocatable archive, the Debian package and its systemd unit, and the container image."""

import json
import os
import re
import subprocess

import numpy as np
import pytest
from conftest import REPOSITORY
from harness.dicom_files import create_image_dataset, write_dataset
from pydicom.uid import ImplicitVRLittleEndian
from small_models import compile_linear_model


def run_program(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True)


@pytest.fixture(scope="module")
def packages(twinfer_binary, tmp_path_factory):
    """The paths of the archive and of the Debian package."""
    return run_program(
        REPOSITORY / "deploy/create_packages", twinfer_binary, tmp_path_factory.mktemp("out")
    ).stdout.split()


def test_the_archive_takes_only_glibc_from_the_system(packages, run_twinfer, tmp_path, monkeypatch):
    run_program("tar", "-C", tmp_path, "--strip-components=1", "-xf", packages[0])
    libraries = re.findall(r"(\S+) => (\S+)", run_program("ldd", tmp_path / "bin/twinfer").stdout)
    system_libraries = {name for name, path in libraries if not path.startswith(os.fspath(tmp_path))}
    glibc_files = {os.path.basename(path) for path in run_program("dpkg-query", "--listfiles", "libc6").stdout.split()}
    assert system_libraries == glibc_files & dict(libraries).keys()
    assert {"libsodium", "libpq", "libseccomp", "libtiff"} <= {name.split(".")[0] for name, _ in libraries}
    assert json.loads(run_program(tmp_path / "bin/twinfer", "version", "--json").stdout)["max_protocol_version"] > 0

    # A file with implicit value representations needs the data dictionary.
    dataset = create_image_dataset(np.arange(4096, dtype=np.uint16).reshape(64, 64), 12)
    dataset.file_meta.TransferSyntaxUID = ImplicitVRLittleEndian
    arguments = [
        "reference",
        compile_linear_model(run_twinfer, tmp_path, "linear"),
        write_dataset(dataset, tmp_path / "scan.dcm"),
    ]
    expected_output = run_twinfer(*arguments).stdout
    monkeypatch.setenv("DCMDICTPATH", os.fspath(tmp_path / "absent.dic"))
    assert run_twinfer(*arguments, check=False).returncode == 1
    assert run_program(tmp_path / "bin/twinfer", *arguments).stdout == expected_output


def test_the_debian_package_has_its_dependencies_and_a_valid_unit(packages, tmp_path):
    dependencies = run_program("dpkg-deb", "--field", packages[1], "Depends").stdout
    assert all(name in dependencies for name in ("libssl3", "libsodium23", "libpq5", "libseccomp2", "libtiff6"))
    run_program("dpkg-deb", "--extract", packages[1], tmp_path)
    unit = tmp_path / "twinfer@server.service"
    text = (tmp_path / "lib/systemd/system/twinfer@.service").read_text()
    assert "\nOOMPolicy=continue\n" in text
    assert "twinfer/tombstones" in re.search("(?m)^StateDirectory=(.*)", text)[1].split()  # The gateway's default.
    unit.write_text(text.replace("/usr/bin/twinfer", f"{tmp_path}/usr/bin/twinfer"))
    assert "twinfer" not in run_program("systemd-analyze", "verify", unit).stderr
    assert (tmp_path / re.search("Documentation=file:/(.*)", text)[1]).is_file()
    readme = tmp_path / "usr/share/doc/twinfer/README.md"
    targets = re.findall(r"\]\((?!https?:)([^)#]+)", readme.read_text())
    assert [target for target in targets if not (readme.parent / target).exists()] == []


def test_the_image_has_every_library_and_runs_as_no_root(twinfer_binary, tmp_path):
    archive = run_program(REPOSITORY / "deploy/create_image", twinfer_binary, tmp_path).stdout.strip()
    version = run_program(twinfer_binary, "--version").stdout.strip()
    run_program("tar", "-xf", archive, f"--one-top-level={tmp_path / 'layout'}")
    run_program("umoci", "unpack", "--rootless", "--image", f"{tmp_path / 'layout'}:{version}", tmp_path / "bundle")
    root = tmp_path / "bundle/rootfs"
    config = json.loads((tmp_path / "bundle/config.json").read_text())
    assert config["process"]["args"] == ["/usr/bin/twinfer"]
    assert b'"User":"65532:65532"' in b"".join(path.read_bytes()[:4096] for path in tmp_path.glob("layout/blobs/*/*"))
    directories = ":".join({str(path.parent) for path in root.rglob("lib*.so*")})
    command = [next(root.rglob("ld-linux*")), "--inhibit-cache", "--library-path", directories]
    paths = re.findall(r"=> (\S+)", run_program(*command, "--list", root / "usr/bin/twinfer").stdout)
    assert len(paths) > 10
    assert [path for path in paths if not path.startswith(os.fspath(root))] == []
    assert run_program(*command, root / "usr/bin/twinfer", "--version").stdout.strip() == version


def test_the_helm_chart_has_the_programs_version(twinfer_binary):
    version = run_program(twinfer_binary, "--version").stdout.strip()
    assert f"\nappVersion: {version}\n" in (REPOSITORY / "deploy/helm/twinfer/Chart.yaml").read_text()


def test_the_helm_chart_admits_only_its_namespace_to_the_metrics_port():
    chart = REPOSITORY / "deploy/helm/twinfer"
    documents = (chart / "templates/servers.yaml").read_text().split("\n---\n")
    (policy,) = (document for document in documents if "\nkind: NetworkPolicy\n" in document)
    # A rule without `from`, or with an empty one, admits everyone.
    assert re.findall(r"port: (\w+)}]\n( +from:)?", policy) == [("tls", ""), ("metrics", "      from:")]
    assert "{{- with .Values.metricsClients }}\n    - ports: [{port: metrics}]" in policy
    assert "\nmetricsClients:\n  - podSelector: {}\n#" in (chart / "values.yaml").read_text()
