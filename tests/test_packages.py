"""The relocatable archive, the Debian package and its systemd unit."""

import os
import re
import subprocess

import pytest
from conftest import REPOSITORY


def run_program(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True)


@pytest.fixture(scope="module")
def packages(twinfer_binary, tmp_path_factory):
    """The paths of the archive and of the Debian package."""
    return run_program(
        REPOSITORY / "deploy/create_packages", twinfer_binary, tmp_path_factory.mktemp("out")
    ).stdout.split()


def test_the_archive_takes_only_glibc_from_the_system(packages, tmp_path):
    run_program("tar", "-C", tmp_path, "--strip-components=1", "-xf", packages[0])
    libraries = re.findall(r"(\S+) => (\S+)", run_program("ldd", tmp_path / "bin/twinfer").stdout)
    system_libraries = {name for name, path in libraries if not path.startswith(os.fspath(tmp_path))}
    assert system_libraries == {"libc.so.6", "libm.so.6"}
    assert "protocol_version" in run_program(tmp_path / "bin/twinfer", "version").stdout


def test_the_debian_package_has_its_dependencies_and_a_valid_unit(packages, tmp_path):
    assert "libssl3" in run_program("dpkg-deb", "--field", packages[1], "Depends").stdout
    run_program("dpkg-deb", "--extract", packages[1], tmp_path)
    unit = tmp_path / "twinfer@server.service"
    text = (tmp_path / "lib/systemd/system/twinfer@.service").read_text()
    unit.write_text(text.replace("/usr/bin/twinfer", f"{tmp_path}/usr/bin/twinfer"))
    assert "twinfer" not in run_program("systemd-analyze", "verify", unit).stderr
    assert (tmp_path / re.search("Documentation=file:/(.*)", text)[1]).is_file()
