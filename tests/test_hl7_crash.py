"""A crash closes the connection on which a receiver would refuse a message that it has committed."""

import pytest
from hl7_receiver import format_acknowledgement, get_control_id
from test_hl7 import model
from test_hl7_priority import shared_peers, site

__all__ = ["model", "shared_peers", "site"]


class UnconfirmedMessageError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=UnconfirmedMessageError, reason="the spool stores CA as the outcome")
def test_crash_after_a_commit_acknowledgement_is_noticed(site):
    site.receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "CA")
    scan = site.send_first_image()
    site.gateway.cluster.kill_node("gateway0")
    message_count = len(site.receiver.find_messages(scan))
    site.receiver.create_response = site.receiver.accept_message
    site.gateway.cluster.restart_node("gateway0")
    site.send_retake()
    status = site.find_request(scan)["destinations"]["hl7"]["status"]
    if (status, len(site.receiver.find_messages(scan))) == ("delivered", message_count):
        raise UnconfirmedMessageError
