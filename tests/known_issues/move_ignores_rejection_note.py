"""A rejection note reaches the database before the image's spool moves. The control sends it after the move."""

from gateway_support import check_notice_before_move, create_rejection_note
from hospital_site import SKIPPED, require_condition, run_check


def send_note(gateway, scan):
    require_condition(gateway.store_instance(create_rejection_note(scan, "113037")) == SKIPPED, "the note gets B006")


def check_promise(directory, pacs, is_control):
    return check_notice_before_move(directory, pacs, is_control, send_note)


run_check(check_promise)
