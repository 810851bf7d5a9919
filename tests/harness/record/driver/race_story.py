"""Concurrent clients of one image."""

import copy
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.scan_files import create_image
from harness.record.driver.study_story import StudyStory


class RaceStory(StudyStory):
    """Sends two or three operations on one image at the same time, each through its own client."""

    def run_concurrently(self, *functions: Callable[..., Any]) -> None:
        clients = [copy.copy(self) for _ in functions]
        for index, client in enumerate(clients):
            client.random, client.operation_count = (
                random.Random(self.random.random()),
                self.operation_count + 100 * (index + 1),
            )
            client.switch_gateway()
        delays_s = [self.random.choice([0, 0.003, 0.01, 0.03]) for _ in functions]

        def run_client(client: RaceStory, function: Callable[..., Any], delay_s: float) -> None:
            time.sleep(delay_s)
            function(client)

        with ThreadPoolExecutor(len(functions)) as pool:
            list(pool.map(run_client, clients, functions, delays_s))
        self.operation_count += 1000

    def run_story(self) -> None:
        image = create_image(self.number, 1, self.number * 100)
        self.study, race = (
            image["study"],
            self.random.choice(["copies", "corrections", "erase", "cancel", "note", "patients"]),
        )
        self.recorder.record_event("race", story=self.number, race=race)

        def create_store(changes: Json) -> Callable[[RaceStory], None]:
            return lambda client: client.store_instance(image | changes)

        self.deployment.archive_image(image)
        if race not in ("copies", "note"):
            self.store_instance(image)
            self.wait_for_race()
        correction = self.random.choice(
            [{"pixel_seed": image["pixel_seed"] + 1}, {"accession": image["accession"] + "B"}, {}]
            + [{"body_part": "KNEE"}] * (race == "erase")
        )
        if race in ("erase", "cancel"):
            self.deployment.archive_image(image | correction)
            selector = self.random.choice([{"patient_id": image["patient"]}, {"study_instance_uid": self.study}])
            self.run_concurrently(
                create_store(correction), create_store(correction), lambda client: client.send_action(race, **selector)
            )
        elif race == "note":
            self.run_concurrently(
                create_store({}),
                lambda client: client.store_instance(
                    image | {"uid": image["uid"] + "9", "listed_uids": [image["uid"]]}, "note"
                ),
            )
        elif race == "patients":
            changes = {"patient": f"PATID{self.number}B", "name": f"Invented^PATID{self.number}B"}
            self.deployment.control_peers(study=self.study, update=changes)
            self.run_concurrently(create_store(changes), create_store(changes), create_store(changes))
        else:
            self.run_concurrently(
                *(
                    create_store({"pixel_seed": image["pixel_seed"] + index * (race == "corrections")})
                    for index in (1, 2, 3)
                )
            )
        self.find_requests()
