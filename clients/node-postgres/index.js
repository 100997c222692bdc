// Names the principal of each transaction that a node-postgres pool runs in an attached database.
'use strict';
const { AsyncLocalStorage } = require('node:async_hooks');

const callers = new AsyncLocalStorage();

/** Runs `work`, and all that it starts, for a principal who has read `receipts` from Unpick's services. */
function actingAs(principal, work, receipts = []) {
  if (typeof principal !== 'string' || principal === '' || principal.includes('\0')) {
    throw new TypeError(`${JSON.stringify(principal)} is no principal's name`);
  }
  return callers.run({ principal, receipts: receipts.join(' ') }, work);
}

class NamedPool {
  #pool;

  constructor(pool) {
    this.#pool = pool;
  }

  /** As the pool's own `query`, with a promise, in a transaction of its own. */
  query(text, values) {
    return this.transaction((client) => client.query(text, values));
  }

  /** Commits what `work` does with the client, or rolls it back if that throws. `work` must do neither. */
  async transaction(work) {
    const caller = callers.getStore();
    if (!caller) {
      throw new Error('Nobody is named. Use the pool inside actingAs(...)');
    }
    const client = await this.#pool.connect();
    let broken;
    const onError = (error) => { broken = error; };
    client.on('error', onError);
    try {
      await client.query(`begin; set local unpick.principal = ${client.escapeLiteral(caller.principal)};
        set local unpick.receipts = ${client.escapeLiteral(caller.receipts)}`);
      const result = await work(client);
      if ((await client.query('commit')).command !== 'COMMIT') {
        throw new Error('The transaction was rolled back, since one of its statements had failed');
      }
      return result;
    } catch (error) {
      await client.query('rollback').catch(onError);
      throw error;
    } finally {
      client.off('error', onError);
      client.release(broken);
    }
  }
}

module.exports = { actingAs, NamedPool };
