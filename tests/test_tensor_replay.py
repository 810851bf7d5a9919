"""A V2 request that is sent again after its version has been replaced."""

import json

from conftest import wait_until
from gateway_client import Gateway
from small_models import IMAGE_SIZE, LOGIT_COUNT, compile_linear_model


def test_resend_gets_the_first_response_after_an_activation_and_a_retirement(run_twinfer, start_cluster, tmp_path):
    first_model = compile_linear_model(run_twinfer, tmp_path, "chest")
    second_model = compile_linear_model(
        run_twinfer, tmp_path, "chest", seed=1, flags=["--thresholds", ",".join(["0.5"] * LOGIT_COUNT)]
    )
    tensor = {"name": "image", "datatype": "FP32", "shape": [1, 1, IMAGE_SIZE, IMAGE_SIZE]}
    body = json.dumps({"inputs": [tensor | {"data": [index / IMAGE_SIZE**2 for index in range(IMAGE_SIZE**2)]}]})

    def send_requests():
        responses = [gateway.send_request(f"{path}/infer", body, {"Idempotency-Key": path}) for path in paths]
        assert [response.status for response in responses] == [200, 200], [response.body for response in responses]
        return [response.json for response in responses]

    with start_cluster(gateways=1, dealers=2, round_trip_ms=0) as cluster:
        gateway, first_version = Gateway(cluster), cluster.publish_model(first_model)
        paths = ["/v2/models/chest", f"/v2/models/chest/versions/{first_version}"]
        expected = send_requests()
        second_version = cluster.publish_model(second_model)
        wait_until(lambda: gateway.send_request(paths[0]).json["versions"] == [second_version])
        assert send_requests() == expected
        run_twinfer("model", "retire", first_version, "--cluster", cluster.file)
        wait_until(lambda: gateway.send_request(paths[1]).status == 404)
        assert send_requests() == expected


def test_resend_has_the_findings_of_the_sites_thresholds(run_twinfer, start_cluster, tmp_path):
    tensor = {"name": "image", "datatype": "FP32", "shape": [1, 1, IMAGE_SIZE, IMAGE_SIZE]}
    body = json.dumps({"inputs": [tensor | {"data": [index / IMAGE_SIZE**2 for index in range(IMAGE_SIZE**2)]}]})
    settings = ["findings.chest.finding_0.threshold=0"]
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, gateway_set=settings) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        first, second = (
            Gateway(cluster).send_request("/v2/models/chest/infer", body, {"Idempotency-Key": "key"}).json
            for _ in range(2)
        )
    assert {output["name"]: output["data"] for output in first["outputs"]}["findings"][0] is True
    assert second == first
