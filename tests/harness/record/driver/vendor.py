"""The vendor, who publishes, activates, retires and restricts models during a run."""

import json
import random
import subprocess
import time
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.models import MODEL_NAMES, REVISION_COUNT
from harness.record.driver.recorder import Recorder


class Vendor:
    """Repeats each command until it is confirmed, and records each attempt."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.deployment, self.random = (
            recorder,
            recorder.deployment,
            random.Random(f"vendor {recorder.options.seed}"),
        )
        self.versions = recorder.versions
        self.active_versions: dict[str, str] = {}
        self.retired_versions: set[str] = set()

    def run_command(
        self, action: str, model: str, *arguments: Any, is_optional: bool = False, **fields: Any
    ) -> Json | None:
        """Returns None if it abandons an optional command that has changed nothing."""
        is_unconfirmed = False
        while not self.recorder.has_given_up.is_set():
            start_s = time.time()
            try:
                result = self.deployment.run_model_command(action, *arguments, check=False)
            except subprocess.TimeoutExpired:
                self.recorder.record_event("hang", command=f"model {action}", start_s=start_s)
                continue
            output = json.loads(result.stdout) if result.returncode == 0 else {}
            error = result.stderr[max(result.stderr.find("error: "), 0) :]
            may_take_effect = result.returncode == 0 or "not confirmed" in error
            is_unconfirmed |= may_take_effect
            fields |= {"version": output["model_version"]} if "model_version" in output else {}
            self.recorder.record_event(
                "vendor",
                action=action,
                model=model,
                start_s=start_s,
                exit_code=result.returncode,
                stderr=error[:600],
                may_take_effect=may_take_effect,
                **fields,
            )
            if result.returncode == 0:
                return output
            if (
                "needs memory_limit_mib" in error and self.versions[model]
            ):  # The stored versions fill the servers (C39).
                return None
            if is_optional and not is_unconfirmed and self.random.random() < 0.6:
                return None
            # A repeated publication resumes.
            arguments = tuple(argument for argument in arguments if argument != "--new-version")
            time.sleep(1)
        raise TimeoutError(f"model {action} is not confirmed")

    def activate_version(self, model: str, version: str) -> None:
        if self.run_command("activate", model, version, is_optional=model in self.active_versions, version=version):
            self.active_versions[model] = version

    def publish_version(self, model: str) -> None:
        path = self.deployment.directory / "models" / f"{model}{len(self.versions[model]) % REVISION_COUNT}.twm"
        while (output := self.run_command("publish", model, path, "--new-version", file=path.name)) and output[
            "model_version"
        ] in self.versions[model]:
            pass
        if output:
            self.versions[model].append(output["model_version"])
            self.activate_version(model, output["model_version"])

    def run_changes(self) -> None:
        while not self.recorder.has_load_ended.wait(self.random.uniform(0.4, 1.6) * self.recorder.options.vendor_gap_s):
            model, action = (
                self.random.choice(MODEL_NAMES),
                self.random.choices(["publish", "rollback", "retire", "force", "restrict"], [3, 2, 1.5, 1.5, 2])[0],
            )
            inactive_versions = [version for version in self.versions[model] if version != self.active_versions[model]]
            usable_versions = [version for version in inactive_versions if version not in self.retired_versions]
            if action == "restrict":
                model, excluded = (
                    self.random.choices(["bone", "lung", "spine"], [4, 1, 1])[0],
                    self.random.choice(["hospital0", "hospital1", "hospital2"]),
                )
                hospitals = ",".join(f"hospital{index}" for index in range(40) if f"hospital{index}" != excluded)
                if self.run_command(
                    "restrict", model, model, "--hospitals", hospitals, is_optional=True, excluded=excluded
                ):
                    time.sleep(self.random.uniform(3, 10))
                    self.run_command("restrict", model, model, "--all-hospitals", excluded=None)
            elif action == "publish" or not usable_versions:
                self.publish_version(model)
            elif action == "rollback":
                self.activate_version(model, self.random.choice(usable_versions))
            elif self.run_command(
                "retire",
                model,
                version := usable_versions[-1],
                *["--force"] * (action == "force"),
                is_optional=True,
                version=version,
                is_forced=action == "force",
            ):
                self.retired_versions.add(version)
