"""A modality and a PACS administrator, who send and correct one study."""

import time
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.clients import send_http, send_stow
from harness.record.deployment.scan_files import create_image
from harness.record.deployment.store_client import send_c_store
from harness.record.driver.story import EXCHANGE_TIMEOUT_S, Story


class StudyStory(Story):
    """One study's images by C-STORE and STOW-RS, with their corrections, notes, cancellations, drops and erasures."""

    def find_requests(self, operation: str = "find") -> list[Json]:
        return list(self.send_action("find", operation, study_instance_uid=self.study)["body"].get("requests", []))

    def store_instance(self, image: Json, operation: str = "store") -> None:
        sender = self.random.choices(["MODALITY", "EMERGENCY", "BACKFILL", "stow"], [4, 2, 1, 3])[0]
        priority = (
            "backfill"
            if sender == "BACKFILL"
            else self.random.choices(["urgent", "live", "backfill"], [1, 5, 2 * (sender == "stow")])[0]
        )

        def send_request(gateway: str) -> Json:
            if sender == "stow":
                return send_stow(self.deployment.get_port(gateway), image, priority, EXCHANGE_TIMEOUT_S)
            return send_c_store(
                self.deployment.get_dicom_port(gateway), image, sender, priority == "urgent", EXCHANGE_TIMEOUT_S
            )

        self.repeat_exchange(operation, send_request, image=image, sender=sender, priority=priority)
        self.stored_instances[image["uid"]] = time.time(), image
        self.find_requests()

    def draw_pixel_seed(self) -> int:
        self.pixel_count += 1
        return self.number * 100 + self.pixel_count

    def add_image(self) -> None:
        self.image_count += 1
        image = create_image(self.number, self.image_count, self.draw_pixel_seed(), **self.study_attributes)
        is_archived_late = self.random.random() < 0.1
        if not is_archived_late:
            self.deployment.archive_image(image)
        self.images[image["uid"]] = image
        self.store_instance(image)
        if is_archived_late:
            time.sleep(self.random.uniform(0, 3))
            self.deployment.archive_image(image)

    def replace_image(self, image: Json) -> None:
        self.former_images[image["uid"]], self.images[image["uid"]] = self.images[image["uid"]], image
        self.deployment.archive_image(image)
        time.sleep(self.random.choice([0, 0, 0.3]))
        self.store_instance(image)

    def correct_study(self, changes: Any) -> None:
        self.study_attributes |= changes
        self.deployment.control_peers(study=self.study, update=changes)
        self.former_images.clear()
        for uid in self.images:
            self.images[uid] = self.images[uid] | changes
            self.store_instance(self.images[uid])

    def send_report_command(self, command: str, request_id: str) -> None:
        def send_request(gateway: str) -> Json:
            return send_http(
                self.deployment.get_port(gateway),
                f"/v1/reports/{request_id}/{command}",
                b"",
                timeout_s=EXCHANGE_TIMEOUT_S,
            )

        self.repeat_exchange(command, send_request, target_id=request_id)

    def run_action(self, action: str) -> None:
        image = self.random.choice(list(self.images.values())) if self.images else None
        patient = self.study_attributes["patient"]
        if action == "add" or image is None:
            self.add_image()
        elif action == "resend":
            self.store_instance(image)
        elif action == "pixels":
            self.replace_image(image | {"pixel_seed": self.draw_pixel_seed(), "view": "PA", "body_part": "CHEST"})
        elif action == "ineligible":
            self.replace_image(
                image
                | self.random.choice(
                    [{"view": "LL"}, {"body_part": "KNEE"}, {"body_part": "KNEE", "pixel_seed": self.draw_pixel_seed()}]
                )
            )
        elif action == "revert" and self.former_images.keys() & self.images.keys():
            self.replace_image(
                self.former_images[self.random.choice(sorted(self.former_images.keys() & self.images.keys()))]
            )
        elif action == "patient":
            patient = f"PATID{self.number}{chr(ord(patient[-1]) + 1)}"
            self.correct_study({"patient": patient, "name": f"Invented^{patient}"})
        elif action == "accession":
            self.correct_study({"accession": self.study_attributes["accession"] + "B"})
        elif action == "note":
            del self.images[image["uid"]]
            if self.random.random() < 0.5:  # Otherwise the PACS ignores the note.
                self.deployment.control_peers(study=self.study, remove=[image["uid"]])
            self.store_instance(
                image | {"uid": image["uid"] + "9", "series": image["series"] + "9", "listed_uids": [image["uid"]]},
                "note",
            )
            for other in list(self.images.values()) if self.random.random() < 0.7 else []:
                self.wait_for_race()
                self.store_instance(other)
        elif action in ("cancel", "erase"):
            selector = self.random.choice(
                [
                    {"patient_id": patient},
                    {"study_instance_uid": self.study},
                    {"accession_number": self.study_attributes["accession"]},
                    None,
                ]
            )
            if requests := self.find_requests():
                self.send_action(action, **selector or {"request_id": self.random.choice(requests)["request_id"]})
        elif action == "lift":
            self.send_action("lift", patient_id=patient, sop_instance_uid=image["uid"])
            self.store_instance(image)
        elif action == "drop" and (requests := self.find_requests()):
            self.send_report_command("drop", self.random.choice(requests[-3:])["request_id"])

    def run_story(self) -> None:
        image = create_image(self.number, 0, 0)
        self.study, self.study_attributes = (
            image["study"],
            {key: image[key] for key in ("patient", "name", "accession")},
        )
        self.images: dict[str, Json] = {}
        self.former_images: dict[str, Json] = {}
        self.image_count, self.pixel_count = 0, 0
        weights = {
            "add": 9,
            "resend": 3,
            "pixels": 3,
            "ineligible": 1,
            "revert": 2,
            "patient": 1.5,
            "accession": 0.7,
            "note": 1.2,
            "cancel": 1.2,
            "erase": 1,
            "lift": 0.5,
            "drop": 1,
        }
        for action in [
            "add",
            *self.random.choices(list(weights), list(weights.values()), k=self.random.choice([0, 1, 2, 3, 5, 8])),
        ]:
            with self.lock:
                self.run_action(action)
            self.wait_for_race()

    def replay_instances(self, backup_s: float) -> None:
        """Sends each image and note since the backup again, as the PACS has it now."""
        with self.lock:
            for uid, (time_s, instance) in list(self.stored_instances.items()):
                if time_s > backup_s and (uid in self.images or "listed_uids" in instance):
                    self.store_instance(instance, "note" if "listed_uids" in instance else "store")
