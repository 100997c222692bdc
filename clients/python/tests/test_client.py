"""Runs against the node that the Java test OtherClientsTest starts and names in the environment."""

import http.server
import json
import os
import socket
import threading
import unittest
import urllib.request
from decimal import Decimal
from unittest import mock

from unpick import Client, PartlyDecided, Refused

URL = os.environ["UNPICK_URL"]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send(token, path, body=None):
    request = urllib.request.Request(URL + path, body, {"Authorization": f"Bearer {token}"})
    with DIRECT.open(request) as response:
        return json.load(response)


def await_repair(repair):
    while send(os.environ["UNPICK_OPERATOR"], f"/v1/repairs/{repair}")["state"] != "done":
        pass


class LosesAnswers(http.server.BaseHTTPRequestHandler):
    """Passes each request on to the node, and hangs up on its sender."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        send(os.environ["UNPICK_AGENT"], self.path, body)


class KnowsNoPath(http.server.BaseHTTPRequestHandler):
    """A proxy that has lost its route to the nodes."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(404)


def refusing(name):
    class Refuses(http.server.BaseHTTPRequestHandler):
        """A node with other keys or services."""

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(400)
            self.send_header("Content-Type", "application/problem+json")
            self.end_headers()
            retryable = name == "unavailable"
            problem = {"type": "urn:unpick:problem:" + name, "detail": "As told", "retryable": retryable}
            self.wfile.write(json.dumps(problem).encode())

    return Refuses


class ClientTest(unittest.TestCase):
    def connect(self, urls=(URL,), token="UNPICK_AGENT", **options):
        client = Client(urls, os.environ[token], **options)
        self.addCleanup(client.close)
        return client

    def proxy(self, handler):
        server = http.server.HTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_a_save_is_not_compared_with_a_row_that_is_gone(self):
        session = self.connect().session()
        row = ("shop", "items", "py-anew")
        session.insert(*row, {"price": 1})
        session.get(*row)
        session.delete(*row)
        session.insert(*row, {"price": 2})
        session.save(*row, {"price": 1})
        self.assertEqual(session.get(*row)["price"], 1)

        session.delete(*row)
        session.get(*row)
        session.upsert(*row, {"price": 2})
        with self.assertRaisesRegex(Refused, "from reading it"):
            session.save(*row, {"price": 1})

    def test_an_answer_to_part_of_a_group_says_so(self):
        class Decides(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(b'{"count": 25000, "repair": 7, "remaining": 1000, "repeated": false}')

        with self.assertRaises(PartlyDecided) as raised:
            self.connect([self.proxy(Decides)]).operator().decide({"id": "g", "seen": "s"}, "undo", "a test")
        self.assertEqual((raised.exception.repair, raised.exception.remaining), (7, 1000))

    def test_values_stay_exact(self):
        session = self.connect().session()
        self.assertIsNone(session.get("shop", "items", "py/é"))
        session.insert("shop", "items", "py/é", {"price": Decimal("1.10"), "note": "😀\n"})
        row = session.get("shop", "items", "py/é")
        self.assertEqual((str(row["price"]), row["note"]), ("1.10", "😀\n"))

        session.save("shop", "items", "py/é", {**row, "note": None})
        self.assertEqual(session.get("shop", "items", "py/é", "note"), {"note": None})

    def test_a_save_writes_what_differs_from_the_sessions_own_last_edit(self):
        other = self.connect().session()
        other.insert("shop", "items", "py-twice", {"price": 1, "note": "open"})
        session = self.connect().session()
        row = session.get("shop", "items", "py-twice")
        row.update(note="held", price=2)
        session.save("shop", "items", "py-twice", row)
        other.set("shop", "items", "py-twice", {"price": 3})
        row["note"] = "open"
        session.save("shop", "items", "py-twice", row)
        self.assertEqual(other.get("shop", "items", "py-twice", "price", "note"), {"price": 3, "note": "open"})

    def test_a_save_does_not_take_back_a_set(self):
        session, other = self.connect().session(), self.connect().session()
        other.insert("shop", "items", "py-set", {"price": 1})
        row = session.get("shop", "items", "py-set")
        session.set("shop", "items", "py-set", {"price": 2})
        other.set("shop", "items", "py-set", {"price": 7})
        session.save("shop", "items", "py-set", {**row, "note": "new"})
        self.assertEqual(other.get("shop", "items", "py-set", "price", "note"), {"price": 7, "note": "new"})

    def test_a_session_cites_each_of_many_reads_of_a_changing_row(self):
        client = self.connect()
        session, other = client.session(), self.connect().session()
        for price in range(260):
            other.upsert("shop", "items", "py-poll", {"price": price})
            session.get("shop", "items", "py-poll")
        read = session.receipts
        with mock.patch.object(client, "_write", wraps=client._write) as write:
            session.set("shop", "items", "py-poll", {"note": "done"})
        bundled, cited = (call.args[1]["receipts"] for call in write.call_args_list)
        self.assertEqual(len(read), 260)
        self.assertLess(set(read), {*bundled, *cited})

    def test_a_field_that_is_read_again_after_a_save_is_compared_with_that_read(self):
        session, other, item = self.connect().session(), self.connect().session(), ("shop", "items", "py-field")
        other.insert(*item, {"price": 1, "note": ""})
        row = {**session.get(*item), "price": 2}
        session.save(*item, row)
        other.set(*item, {"price": 3})
        seen = session.get(*item, "price")
        other.set(*item, {"price": 4})
        self.assertRaisesRegex(Refused, "different values", session.save, *item, row)
        session.save(*item, {**row, **seen, "note": "new"})
        self.assertEqual(other.get(*item, "price", "note"), {"price": 4, "note": "new"})

    def test_a_repeated_insert_changes_no_later_save(self):
        session, other, item = self.connect().session(), self.connect().session(), ("shop", "items", "py-répété")
        session.insert(*item, {"price": 10}, idempotency_key="py-repeated")
        other.set(*item, {"price": 20})
        row = session.get(*item)
        session.insert(*item, {"price": 10}, idempotency_key="py-repeated")
        other.set(*item, {"price": 30})
        session.save(*item, {**row, "note": "checked"})
        self.assertEqual(other.get(*item, "price"), {"price": 30})

    def test_a_save_under_a_new_key_is_no_repeat(self):
        client = self.connect()
        session, item = client.session(), ("shop", "items", "py-new-key")
        session.insert(*item, {"price": 1, "note": "mine"})
        row = {**session.get(*item), "price": 2}
        lossy = self.connect([self.proxy(refusing("unavailable"))], deadline=0)
        with mock.patch.object(client, "_connection", lossy._connection), self.assertRaises(Refused):
            session.save(*item, row, idempotency_key="first")
        client.session().set(*item, {"note": "theirs"})
        session.get(*item)
        session.save(*item, row, idempotency_key="second")
        self.assertEqual(client.session().get(*item), row)

    def test_reading_again_after_a_stale_receipt_mends_a_session(self):
        session = self.connect().session()
        session.insert("shop", "items", "py-stale", {"price": 1})
        session.get("shop", "items", "py-stale")
        with mock.patch.object(session._client, "_connection", self.connect([self.proxy(refusing("stale-receipt"))])._connection):
            self.assertRaises(Refused, session.set, "shop", "items", "py-stale", {"price": 2})
        [stale] = session.receipts
        self.connect().session().set("shop", "items", "py-stale", {"price": 3})
        session.get("shop", "items", "py-stale")
        self.assertEqual(len(session.receipts), 1)
        self.assertNotIn(stale, session.receipts)

    def test_an_earlier_read_is_bundled_before_it_expires_or_else_stops_writes(self):
        session, item = self.connect().session(), ("shop", "items", "py-ageing")
        session.insert(*item, {"price": 0})
        with mock.patch("unpick._citations.time") as clock:
            for hour in range(0, 48, 6):
                clock.time.return_value = hour * 3600
                session.get(*item)
                session.set(*item, {"price": hour + 1})
            self.assertTrue(any(read.is_bundle for read in session._citations._earlier))
            clock.time.return_value += 24 * 3600
            session.get(*item)
            self.assertRaisesRegex(Refused, "too old to cite", session.set, *item, {"price": 1})
            session.get(*item)
            session.set(*item, {"price": 1})

    def test_an_expired_read_that_only_a_query_has_met_still_stops_a_write(self):
        session, item = self.connect().session(), ("shop", "items", "py-unseen")

        def ask(receipt):
            with mock.patch.object(session._client, "_write", return_value={"action": "1-1", "receipt": receipt}):
                session.invoke("shop", "price", {"item": "tea"})

        with mock.patch("unpick._citations.time") as clock:
            clock.time.return_value = 0
            ask("yesterday")
            clock.time.return_value = 24 * 3600
            ask("today")
            self.assertRaisesRegex(Refused, "too old to cite", session.upsert, *item, {"price": 2})
            ask("again")
        self.assertEqual(session.receipts, ["today", "again"])

    def test_asking_again_after_a_stale_receipt_replaces_the_answer(self):
        session = self.connect().session()
        answers = [{"action": "1-1", "receipt": "stale"}, {"action": "1-2", "receipt": "fresh"}]
        with mock.patch.object(session._client, "_write", side_effect=answers):
            session.invoke("shop", "price", {"item": "tea"})
            session._citations.refused(session.receipts, Refused("stale-receipt", "", False))
            session.invoke("shop", "price", {"item": "tea"})
        self.assertEqual(session.receipts, ["fresh"])

    def test_a_save_puts_back_what_an_interrupted_save_changed(self):
        client = self.connect()
        session = client.session()
        session.insert("shop", "items", "py-interrupted", {"note": "open"})
        row = session.get("shop", "items", "py-interrupted")
        write = client._write

        def interrupted(*request):
            write(*request)
            raise KeyboardInterrupt

        with mock.patch.object(client, "_write", interrupted), self.assertRaises(KeyboardInterrupt):
            session.save("shop", "items", "py-interrupted", {**row, "note": "held"})
        session.save("shop", "items", "py-interrupted", row)
        self.assertEqual(client.session().get("shop", "items", "py-interrupted")["note"], "open")

    def test_repeating_a_save_after_a_newer_one_hides_no_later_save(self):
        client = self.connect()
        session = client.session()
        session.insert("shop", "items", "py-repeat", {"note": "open"})
        row = session.get("shop", "items", "py-repeat")
        held = ("shop", "items", "py-repeat", {**row, "note": "held"})
        lossy = self.connect([self.proxy(LosesAnswers)], deadline=1)
        with mock.patch.object(client, "_connection", lossy._connection), self.assertRaises(Refused):
            session.save(*held, idempotency_key="held")
        session.save("shop", "items", "py-repeat", {**row, "note": "done"})
        session.save(*held, idempotency_key="held")
        session.save(*held)
        self.assertEqual(client.session().get("shop", "items", "py-repeat")["note"], "held")

    def test_repeating_a_save_leaves_other_fields_of_a_newer_read_alone(self):
        client = self.connect()
        session, item = client.session(), ("shop", "items", "py-reread")
        session.insert(*item, {"price": 1, "note": "old"})
        row = {**session.get(*item), "price": 2}
        client.session().set(*item, {"note": "new"})
        lossy = self.connect([self.proxy(LosesAnswers)], deadline=1)
        with mock.patch.object(client, "_connection", lossy._connection), self.assertRaises(Refused):
            session.save(*item, row, idempotency_key="reread")
        session.get(*item)
        session.save(*item, row, idempotency_key="reread")
        session.save(*item, row)
        self.assertEqual(client.session().get(*item)["note"], "old")

    def test_a_save_puts_back_what_a_save_with_no_answer_changed(self):
        client = self.connect()
        session = client.session()
        session.insert("shop", "items", "py-doubt", {"note": "open"})
        row = session.get("shop", "items", "py-doubt")
        lossy = self.connect([self.proxy(LosesAnswers)], deadline=1)
        with mock.patch.object(client, "_connection", lossy._connection), self.assertRaises(Refused):
            session.save("shop", "items", "py-doubt", {**row, "note": "held"})
        self.assertEqual(client.session().get("shop", "items", "py-doubt")["note"], "held")
        session.save("shop", "items", "py-doubt", row)
        self.assertEqual(client.session().get("shop", "items", "py-doubt")["note"], "open")

    def test_a_write_whose_answer_is_lost_runs_once(self):
        session = self.connect([self.proxy(LosesAnswers), URL]).session()
        session.invoke("shop", "sell", {"item": "py-once", "count": 3})
        self.assertEqual(session.get("shop", "items", "py-once")["sold"], 3)

    def test_an_unknown_outcome_names_the_key_to_repeat(self):
        sale = {"item": "py-unknown", "count": 1}
        with self.assertRaises(Refused) as caught:
            self.connect([self.proxy(LosesAnswers)], deadline=0.2).session().invoke("shop", "sell", sale)
        self.assertEqual(caught.exception.problem, "unavailable")

        session = self.connect().session()
        session.invoke("shop", "sell", sale, idempotency_key=caught.exception.idempotency_key)
        self.assertEqual(session.get("shop", "items", "py-unknown")["sold"], 1)

    def test_a_proxys_refusal_says_nothing_of_an_earlier_attempt(self):
        sale = {"item": "py-proxy", "count": 1}
        for proxies, problem in [([KnowsNoPath], "bad-request"), ([LosesAnswers, KnowsNoPath], "unavailable")]:
            with self.assertRaises(Refused) as caught:
                self.connect([self.proxy(each) for each in proxies]).session().invoke("shop", "sell", sale)
            self.assertEqual(caught.exception.problem, problem)

    def test_a_node_with_other_keys_or_services_says_nothing_of_an_earlier_attempt(self):
        lossy = self.proxy(LosesAnswers)
        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            down = f"http://127.0.0.1:{unused.getsockname()[1]}"
        for name in ["bad-request", "forbidden", "not-found", "stale-receipt", "too-large", "revoked"]:
            other = self.proxy(refusing(name))
            for first, problem in [(lossy, "unavailable"), (down, name)]:
                with self.assertRaises(Refused) as caught:
                    self.connect([first, other]).session().invoke("shop", "sell", {"item": "py-keys", "count": 1})
                self.assertEqual(caught.exception.problem, problem)

    def test_a_revocation_says_nothing_of_an_earlier_decision(self):
        client = self.connect([self.proxy(refusing("unavailable")), self.proxy(refusing("revoked"))])
        with self.assertRaises(Refused) as caught:
            client.decide({"id": "1-1", "seen": "0"}, "keep", "a test")
        self.assertEqual(caught.exception.problem, "unavailable")

    def test_a_rejection_says_why(self):
        with self.assertRaises(Refused) as caught:
            self.connect().session().invoke("shop", "sell", {"item": "py", "count": 0})
        self.assertEqual((caught.exception.problem, caught.exception.retryable), ("rejected", False))
        self.assertIn("Sell one or more", caught.exception.detail)

    def test_a_write_based_on_a_repaired_value_comes_back_as_a_decision(self):
        client = self.connect()
        client.session().upsert("shop", "items", "py-tea", {"price": 1})
        self.connect(token="UNPICK_ROGUE").session().set("shop", "items", "py-tea", {"price": 99})
        session = client.session()
        price = session.get("shop", "items", "py-tea", "price")["price"]
        client.session().set("shop", "items", "py-tea", {"price": 12})
        session.get("shop", "items", "py-tea", "price")
        quote = session.insert("sales", "quotes", "py-quote", {"amount": 2 * price})
        order = {"targets": [{"principal": "python-rogue"}], "reason": "a test", "apply": True}
        await_repair(send(os.environ["UNPICK_OPERATOR"], "/v1/revocations", json.dumps(order).encode())["id"])

        [decision] = client.decisions()
        self.assertEqual(decision["id"], quote.action)
        await_repair(client.decide(decision, "undo", "the price was wrong"))
        self.assertIsNone(client.session().get("sales", "quotes", "py-quote"))

    def test_an_operator_works_an_incident_and_the_feed_names_the_repair(self):
        admin = self.connect(token="UNPICK_OPERATOR")
        operator = admin.operator()
        grant = json.dumps({"name": "bot", "labels": ["model=py7"]}).encode()
        with Client([URL], send(admin.token, "/v1/grants", grant)["token"]) as bot:
            bot.session().insert("shop", "items", "py-jam", {"price": 99})
        session = admin.session()
        session.get("shop", "items", "py-jam")
        quote = session.insert("sales", "quotes", "py-jam", {})
        feed = admin.feed("shop")
        next(page for page in feed if not page["more"])

        plan = operator.wait(operator.revoke("model=py7", reason="a test", service="shop")["id"])
        [group] = [it for it in operator.decision_groups(plan["id"]) if it["example"]["id"] == quote.action]
        plan = operator.wait(operator.decide(group, "undo", "a test", plan=plan["id"]))
        operator.apply(plan, "a test", outside_limit=0)

        self.assertEqual(operator.wait(plan["id"])["state"], "done")
        self.assertIsNone(admin.session().get("sales", "quotes", "py-jam"))
        change = next(change for page in feed for change in page["changes"])
        self.assertEqual(change, {"table": "items", "key": "py-jam", "repair": plan["id"]})
        unblocking = operator.unblock("model=py7", reason="a test")
        self.assertEqual([it["id"] for it in operator.repairs()], list(range(unblocking["id"], 0, -1)))
