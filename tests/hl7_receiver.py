"""An HL7 receiver on python-hl7's MLLP server, and hl7apy as an independent validator."""

import asyncio
import contextlib
import threading

import hl7
import hl7.mllp
from conftest import wait_until
from harness.dicom_peers import reserve_port
from hl7apy.consts import VALIDATION_LEVEL
from hl7apy.parser import parse_message


def format_acknowledgement(control_id, code="AA", *segments):
    lines = ["MSH|^~\\&|RIS||TWINFER||20270110||ACK^R01^ACK|1|P|2.5.1", f"MSA|{code}|{control_id}", *segments]
    return ("\x0b" + "\r".join(lines) + "\r\x1c\r").encode()


def get_control_id(message):
    return message["MSH.F10"]


def list_observations(message):
    """Returns the value and the flag of each OBX segment by its code."""
    return {
        message.extract_field("OBX", number, 3): (
            message.extract_field("OBX", number, 5),
            message.extract_field("OBX", number, 8),
        )
        for number in range(1, len(message.segments("OBX")) + 1)
    }


def get_field(message, segment_name, position):
    """Returns the field as it was sent, with its components and escape sequences."""
    segment = message.segment(segment_name)
    return str(segment[position]) if position < len(segment) else ""


def get_priority(message):
    """Returns S, or a lower bound such as >=R. Fails if a field states any other priority."""
    has_timing = any(str(segment[0]) == "TQ1" for segment in message)
    fields = (get_field(message, "OBR", 5), get_field(message, "OBR", 27), has_timing and message["TQ1.F9"])
    minimum = list_observations(message).get("min-priority")
    assert fields == (("", "", False) if minimum else ("S", "^^^^^S", "S"))
    return f">={minimum[0]}" if minimum else "S"


def is_retraction(message):
    return any(str(segment[11]) == "W" for segment in message.segments("OBX"))


def validate_message(message):
    assert parse_message(str(message), validation_level=VALIDATION_LEVEL.STRICT).validate()


class Hl7Receiver:
    """Answers with the bytes of `create_response(message)`, which may block, and then closes the connection if
    `closes_connections` is set."""

    def __init__(self, tls_context=None):
        self.port, self.tls_context = reserve_port(), tls_context
        self.messages = []
        self.closes_connections = False
        self.create_response = self.accept_message

    @staticmethod
    def accept_message(message):
        return b"\x0b" + str(message.create_ack()).encode() + b"\x1c\r"

    async def serve_connection(self, reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, OSError), contextlib.closing(writer):
            while True:
                message = await reader.readmessage()
                self.last_connection = asyncio.get_running_loop(), writer
                self.messages.append(message)
                writer.write(await asyncio.to_thread(self.create_response, message))
                await writer.drain()
                if self.closes_connections:
                    return

    def write_to_last_connection(self, response):
        loop, writer = self.last_connection
        loop.call_soon_threadsafe(writer.write, response)

    @contextlib.contextmanager
    def run_server(self):
        """Its end closes every connection without a further response."""
        is_listening, is_stopping = threading.Event(), threading.Event()

        async def serve_until_stopped():
            options = {"encoding": "utf-8", "ssl": self.tls_context, "reuse_address": True}
            server = await hl7.mllp.start_hl7_server(self.serve_connection, "127.0.0.1", self.port, **options)
            is_listening.set()
            await asyncio.to_thread(is_stopping.wait)
            server.close()

        thread = threading.Thread(target=lambda: asyncio.run(serve_until_stopped()))
        thread.start()
        try:
            wait_until(is_listening.is_set, 60)
            yield self
        finally:
            is_stopping.set()
            thread.join()

    def find_messages(self, scan):
        return [item for item in list(self.messages) if list_observations(item)["121112"][0] == scan.SOPInstanceUID]

    def find_retractions(self, scan):
        return list(filter(is_retraction, self.find_messages(scan)))

    def wait_for_message(self, scan, count=1):
        """Returns the last of `count` messages for the image."""
        return wait_until(lambda: self.find_messages(scan)[count - 1 :], 120)[0]
