"""Sockets and certificates, against small servers on loopback. It needs the openssl command."""

import http.server
import json
import os
import pickle
import socket
import ssl
import subprocess
import tempfile
import threading
import unittest
import zlib

from unpick import Client, Refused


class Node(http.server.BaseHTTPRequestHandler):
    """Answers a read with the port that it came from, and refuses every write."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.latest = self.connection
        is_read = self.path == "/v1/get"
        row = {"fields": {"port": self.client_address[1]}, "receipt": "r"}
        problem = {"type": "urn:unpick:problem:forbidden", "detail": "No", "retryable": False}
        if self.server.first_problems:
            problem = self.server.first_problems.pop()
        body = json.dumps(row if is_read else problem).encode()
        self.send_response(200 if is_read else 403)
        self.send_header("Content-Type", "application/problem+json")
        self.server.served += 1
        if self.server.follows:
            self.send_header("Unpick-Forwarded", "true")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        shop = {"firstPartition": 1, "partitions": 2, "keyFields": {}}
        body = json.dumps({"services": {"shop": shop}, "groups": self.server.groups}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def port_of(client):
    return client.session().get("shop", "items", "tea")["port"]


class ConnectionTest(unittest.TestCase):
    def serve(self, certificate=None):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node)
        if certificate:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(certificate, certificate + ".key")
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        server.url = f"{'https' if certificate else 'http'}://127.0.0.1:{server.server_port}"
        server.served, server.follows, server.first_problems = 0, False, []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server

    def certificate(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        file = folder.name + "/node.pem"
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=n"
        files = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", file, "-keyout", file + ".key"]
        subprocess.run(request.split() + files, check=True, capture_output=True)
        return file

    def connect(self, *servers, token="token", **options):
        client = Client([server.url for server in servers], token, **options)
        self.addCleanup(client.close)
        return client

    def assert_write_is_forbidden(self, client):
        with self.assertRaises(Refused) as caught:
            client.session().delete("shop", "items", "tea")
        self.assertEqual(caught.exception.problem, "forbidden")
        return caught.exception

    def follower(self, *replicas):
        """It is a node of the coordinator, and the key "tea" is in the partition of the replicas."""
        server = self.serve()
        server.follows = True
        server.groups = [[server.url], [], []]
        server.groups[1 + zlib.crc32(b"tea") % 2] = replicas
        return server

    def test_requests_find_their_way_to_the_leader(self):
        leader, other = self.serve(), self.follower()
        first = self.follower(other.url, leader.url)
        client = self.connect(first)
        for _ in range(10):
            client.session().get("shop", "items", "tea/1")
        self.assertEqual([first.served, other.served, leader.served], [1, 1, 8])

    def test_a_leader_that_cannot_be_reached_is_left_to_the_given_node(self):
        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            first = self.follower(f"http://127.0.0.1:{deaf.getsockname()[1]}")
            client = self.connect(first)
            port_of(client)
            self.assert_write_is_forbidden(client)
        self.assertEqual(first.served, 2)

    def test_a_proxy_is_not_bypassed(self):
        leader = self.serve()
        proxy = self.follower(leader.url)
        proxy.groups[0] = [leader.url]
        client = self.connect(proxy)
        for _ in range(3):
            port_of(client)
        self.assertEqual(leader.served, 0)

    def test_a_forked_child_has_its_own_socket_and_leaves_its_parents_open(self):
        trusted = self.certificate()
        for server in [self.serve(), self.serve(trusted)]:
            client = self.connect(server, ca_file=trusted)
            parents = port_of(client)
            child = os.fork()
            if child == 0:
                status = 2
                try:
                    status = int(port_of(client) == parents)
                finally:
                    os._exit(status)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            self.assertEqual(port_of(client), parents)

    def test_a_refusal_can_be_sent_to_another_process(self):
        refusal = self.assert_write_is_forbidden(self.connect(self.serve()))
        self.assertEqual(vars(pickle.loads(pickle.dumps(refusal))), vars(refusal))

    def test_a_connection_that_was_closed_while_idle_leaves_no_doubt(self):
        server = self.serve()
        client = self.connect(server)
        port_of(client)
        server.latest.shutdown(socket.SHUT_RDWR)
        self.assert_write_is_forbidden(client)

    def test_an_attempt_that_did_nothing_leaves_no_doubt(self):
        server = self.serve()
        unavailable = {"type": "urn:unpick:problem:unavailable", "detail": "No", "retryable": True}
        server.first_problems.append(unavailable | {"didNothing": True})
        self.assert_write_is_forbidden(self.connect(server))

        server.first_problems.append(unavailable)
        with self.assertRaisesRegex(Refused, "unavailable"):
            self.connect(server).session().delete("shop", "items", "tea")

    def test_a_bad_certificate_is_passed_over_and_leaves_no_doubt(self):
        trusted = self.certificate()
        bad, good = self.serve(self.certificate()), self.serve(trusted)
        self.assert_write_is_forbidden(self.connect(bad, good, ca_file=trusted))
        with self.assertRaises(ssl.SSLCertVerificationError):
            port_of(self.connect(bad, ca_file=trusted))

    def test_a_token_may_end_in_a_line_break_and_is_never_quoted(self):
        server = self.serve()
        self.assert_write_is_forbidden(self.connect(server, token="hunter2\n"))
        with self.assertRaises(ValueError) as caught:
            port_of(self.connect(server, token="hunter2\nmore"))
        self.assertNotIn("hunter2", str(caught.exception))
