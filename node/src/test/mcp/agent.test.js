// Runs against the node that the Java test OtherClientsTest starts and names in the environment.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import test from "node:test";
import { Client, StreamableHTTPClientTransport } from "@modelcontextprotocol/client";

const { UNPICK_URL, UNPICK_AGENT, UNPICK_ROGUE, UNPICK_AUDITOR, UNPICK_OPERATOR } = process.env;
const version = process.argv[2];

async function connect(context, token, headers = {}) {
  const mode = version < "2026" ? "legacy" : { pin: version };
  const client = new Client({ name: "test", version: "1" }, { versionNegotiation: { mode } });
  const requestInit = { headers: { Authorization: `Bearer ${token}`, ...headers } };
  await client.connect(new StreamableHTTPClientTransport(new URL("/mcp", UNPICK_URL), { requestInit }));
  context.after(() => client.close());
  assert.equal(client.getNegotiatedProtocolVersion(), version);
  return client;
}

async function call(client, name, args) {
  const result = await client.callTool({ name, arguments: args });
  assert.ok(!result.isError, result.content[0].text);
  return JSON.parse(result.content[0].text);
}

const writing = (args) => ({ idempotencyKey: randomUUID(), ...args });

async function operate(path, body) {
  const response = await fetch(UNPICK_URL + path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${UNPICK_OPERATOR}` },
    body: JSON.stringify(body),
  });
  assert.equal(response.status, 200);
  return response.json();
}

async function awaitRepair(id) {
  while ((await operate(`/v1/repairs/${id}`)).state !== "done");
}

test("the tools follow the token's rights", async (context) => {
  const names = async (client) => (await client.listTools()).tools.map((tool) => tool.name).sort();
  const auditor = await connect(context, UNPICK_AUDITOR);

  assert.deepEqual(await names(await connect(context, UNPICK_AGENT)), [
    "decisions_answer",
    "decisions_list",
    "sales-call-quote",
    "sales-edit",
    "sales-get",
    "shop-call-sell",
    "shop-edit",
    "shop-get",
  ]);
  assert.deepEqual(await names(auditor), ["sales-get", "shop-get"]);
  await assert.rejects(call(auditor, "shop-edit", writing({ op: "insert", table: "items", key: "no" })));
  assert.equal((await call(auditor, "shop-get", { table: "items", key: "no" })).fields, null);
});

test("a wrong token and a foreign page are turned away", async (context) => {
  await assert.rejects(connect(context, "nonsense"));
  await assert.rejects(connect(context, UNPICK_AGENT, { Origin: "https://elsewhere.example" }));
});

test("a repeated key runs once, and a rejection says why", async (context) => {
  const agent = await connect(context, UNPICK_AGENT);
  const sale = writing({ input: { item: "once", count: 2 } });

  assert.deepEqual(await call(agent, "shop-call-sell", sale), await call(agent, "shop-call-sell", sale));
  assert.equal((await call(agent, "shop-get", { table: "items", key: "once" })).fields.sold, 2);
  await assert.rejects(call(agent, "shop-call-sell", writing({ input: { item: "once", count: 0 } })), /Sell one/);
  await assert.rejects(call(agent, "shop-call-sell", { input: sale.input }), /idempotencyKey/);
});

test("decimals keep their scale", async () => {
  const meta = `"_meta":{"io.modelcontextprotocol/protocolVersion":"${version}","io.modelcontextprotocol/clientCapabilities":{}},`;
  // JavaScript has no 1.10, so this one is written by hand.
  const send = async (name, args) => {
    const response = await fetch(`${UNPICK_URL}/mcp`, {
      method: "POST",
      headers: {
        Authorization: `Bearer ${UNPICK_AGENT}`,
        "MCP-Protocol-Version": version,
        "Mcp-Method": "tools/call",
        "Mcp-Name": name,
      },
      body: `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{${version < "2026" ? "" : meta}"name":"${name}","arguments":{"table":"items","key":"exact"${args}}}}`,
    });
    return (await response.json()).result.content[0].text;
  };

  await send("shop-edit", `,"op":"insert","fields":{"price":1.10},"receipts":[],"idempotencyKey":"exact"`);
  assert.match(await send("shop-get", ""), /"price":1\.10,/);
});

test("a version that the server does not speak is refused", async () => {
  const response = await fetch(`${UNPICK_URL}/mcp`, {
    method: "POST",
    headers: { Authorization: `Bearer ${UNPICK_AGENT}`, "MCP-Protocol-Version": "1999-01-01" },
    body: `{"jsonrpc":"2.0","id":1,"method":"tools/list"}`,
  });
  assert.equal(response.status, 400);
});

test("an agent answers the decision about its own write", async (context) => {
  const agent = await connect(context, UNPICK_AGENT);
  const rogue = await connect(context, UNPICK_ROGUE);
  const tea = { table: "items", key: "tea" };
  const quote = { table: "quotes", key: "tea" };
  await call(agent, "shop-edit", writing({ op: "insert", ...tea, fields: { price: 1 } }));
  await call(rogue, "shop-edit", writing({ op: "set", ...tea, fields: { price: 99 } }));
  await call(agent, "shop-get", { ...tea, select: ["price"] });
  await call(agent, "sales-edit", writing({ op: "insert", ...quote, fields: { amount: 198 } }));
  const order = { targets: [{ principal: "mcp-rogue" }], reason: "a test", apply: true };
  await awaitRepair((await operate("/v1/revocations", order)).id);

  const [{ id, seen }] = (await call(agent, "decisions_list", {})).items;
  const answer = { id, seen, choice: "replace", reason: "twice the right price", input: { fields: { amount: 2 } } };
  await assert.rejects(call(rogue, "decisions_answer", { ...answer, idempotencyKey: "a" }));
  await awaitRepair((await call(agent, "decisions_answer", { ...answer, idempotencyKey: "a" })).repair);

  assert.equal((await call(agent, "sales-get", quote)).fields.amount, 2);
});
