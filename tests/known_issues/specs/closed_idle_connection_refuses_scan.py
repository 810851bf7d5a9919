"""PostgreSQL has an idle_session_timeout of 3 s, and bursts of uploads arrive 5 s apart.

The gateway reuses a pooled connection that the server has closed, and answers 503. --control sets no timeout.
"""

import concurrent.futures
import time

from gateway_client import Gateway, send_http_request
from harness.postgres import query_database, start_postgres
from spec_support import compile_model, require_condition, run_check, start_cluster

BURST_COUNT, IDLE_TIME_S = 5, 5


def check_uploads(directory, is_control):
    model_path = compile_model(directory)[0]
    scans = [path.read_bytes() for path in sorted((directory / "calibration-chest-0").iterdir())]
    responses = []
    with start_postgres(syncs_files=False) as database:
        url = database.create_database()
        statement = f"ALTER DATABASE %I SET idle_session_timeout = {0 if is_control else 3000}"
        query_database(url, f"DO $$ BEGIN EXECUTE format('{statement}', current_database()); END $$")
        with start_cluster(directory, [f"database_url={url}"]) as cluster:
            cluster.publish_model(model_path)
            address = Gateway(cluster).address
            for _ in range(BURST_COUNT):
                time.sleep(IDLE_TIME_S)
                with concurrent.futures.ThreadPoolExecutor(8) as executor:
                    path = "/v1/models/chest/requests"
                    responses += executor.map(lambda scan, path=path: send_http_request(address, path, scan), scans)
    require_condition(any(response.status == 202 for response in responses), "the gateway accepts an upload")
    refusal_count = sum(response.status == 503 and b"PostgreSQL at" in response.body for response in responses)
    return refusal_count > 0, f"{refusal_count} of {len(responses)} uploads got 503 from a healthy database"


run_check(check_uploads)
