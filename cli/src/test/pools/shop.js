// Three callers share two connections. Each inserts 20 rows that have its name.
import assert from 'node:assert/strict';
import pg from 'pg';
import { actingAs, NamedPool } from '../../../../clients/node-postgres/index.js';

const plain = new pg.Pool({ connectionString: process.argv[2], max: 2 });
plain.on('error', () => {});
const pool = new NamedPool(plain);
const INSERT = 'insert into notes (who) values ($1)';

await Promise.all(['bot', 'clerk', "o'dd \\ %s one"].flatMap((who) => Array.from({ length: 10 }, () =>
  actingAs(who, async () => {
    await pool.query(INSERT, [who]);
    await pool.transaction(async (client) => {
      await client.query('set transaction isolation level repeatable read');
      await client.query(INSERT, [who]);
    });
  }))));

await actingAs('clerk', async () => {
  await assert.rejects(pool.transaction(async (client) => {
    await client.query(INSERT, ['lost']);
    throw new Error('changed its mind');
  }), /changed its mind/);
  await assert.rejects(pool.transaction(async (client) => {
    await client.query(INSERT, ['lost']);
    await client.query('select 1 / 0').catch(() => {});
  }), /rolled back/);
  await assert.rejects(pool.query('select pg_terminate_backend(pg_backend_pid())'), /terminating/);
  assert.equal((await pool.query('show unpick.receipts')).rows[0]['unpick.receipts'], 'a b');
}, ['a', 'b']);

// Other callers have opened the connections, and free them.
const whoIs = async () => (await pool.query('show unpick.principal')).rows[0]['unpick.principal'];
const STYLES = [
  (then) => pool.query('select 1', then),
  (then) => pool.query('select $1::int', [1], then),
  (then) => plain.query('select 1', then),
  (then) => plain.connect((error, client, release) => { release(); then(); }),
  (then) => plain.connect().then((client) => client.query('select 1', () => { client.release(); then(); })),
  (then) => plain.connect().then((client) => client.query({ text: 'select 1', callback() { client.release(); then(); } })),
];
await Promise.all(STYLES.map((read, style) => actingAs(`caller${style}`, async () => {
  assert.equal(await new Promise((resolve) => read(() => resolve(whoIs()))), `caller${style}`);
})));

await actingAs('late', async () => {
  const client = await plain.connect();
  const inEvent = new Promise((resolve) => client.query(new pg.Query('select 1')).on('end', () => resolve(whoIs())));
  await assert.rejects(inEvent, /Nobody is named/);
  client.release();

  const { kept } = await pool.transaction(async (lent) => ({ kept: lent }));
  assert.throws(() => kept.query(INSERT, ['lost']), /has ended/);
});

await assert.rejects(pool.query(INSERT, ['lost']), /Nobody is named/);
await assert.rejects(plain.query(INSERT, ['lost']), /must name/);
assert.throws(() => actingAs(undefined, () => {}), /no principal/);
await plain.end();
