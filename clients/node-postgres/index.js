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

/** A callback that runs for the present caller, whoever calls it. Anything else is left as it is. */
function bound(callback) {
  const caller = callers.getStore();
  return typeof callback === 'function'
    ? function (...results) { return callers.run(caller, () => callback.apply(this, results)); }
    : callback;
}

const prepared = new WeakSet();

/** Runs `step` unless it has been run for this pool or client. */
function once(target, step) {
  if (!prepared.has(target)) {
    prepared.add(target);
    step();
  }
}

/**
 * Node.js runs a socket's events for whoever opened it, and the pool calls a waiting callback for whoever
 * freed a connection. This gives each callback its own caller back, and all other events nobody.
 */
function keepCallersApart(pool) {
  const connect = pool.connect;
  pool.connect = (callback) => connect.call(pool, bound(callback));
  pool.on('acquire', (client) => once(client, () => {
    const { query, connection } = client;
    client.query = (config, ...rest) => {
      const own = config?.callback && !config.submit ? Object.create(config, { callback: { value: bound(config.callback), writable: true } }) : config;
      return query.call(client, own, ...rest.map(bound));
    };
    const emit = connection?.emit;
    if (emit) {
      connection.emit = (...event) => callers.run(undefined, () => emit.apply(connection, event));
    }
  }));
}

/** The client for as long as `isOpen()`. A later query would join the next caller's transaction. */
function lend(client, isOpen) {
  const query = (...given) => {
    if (!isOpen()) {
      throw new Error('This transaction has ended. Await each of its queries');
    }
    return client.query(...given);
  };
  return new Proxy(client, { get: (_, name) => (name === 'query' ? query : client[name]) });
}

class NamedPool {
  #pool;

  constructor(pool) {
    this.#pool = pool;
    once(pool, () => keepCallersApart(pool));
  }

  /** As the pool's own `query`, in a transaction of its own. A callback is called once that has ended. */
  query(text, values, callback) {
    if (typeof values === 'function') {
      return this.query(text, undefined, values);
    }
    const result = this.transaction((client) => client.query(text, values));
    return callback ? result.then((rows) => void callback(undefined, rows), (error) => void callback(error)) : result;
  }

  /** Commits what `work` does with the client, or rolls it back if that throws. `work` must do neither. */
  async transaction(work) {
    const caller = callers.getStore();
    if (!caller) {
      throw new Error('Nobody is named. Use the pool inside actingAs(...)');
    }
    const client = await this.#pool.connect();
    let broken;
    let open = true;
    const onError = (error) => { broken = error; };
    client.on('error', onError);
    try {
      await client.query(`begin; set local unpick.principal = ${client.escapeLiteral(caller.principal)};
        set local unpick.receipts = ${client.escapeLiteral(caller.receipts)}`);
      const result = await work(lend(client, () => open));
      open = false;
      if ((await client.query('commit')).command !== 'COMMIT') {
        throw new Error('The transaction was rolled back, since one of its statements had failed');
      }
      return result;
    } catch (error) {
      open = false;
      await client.query('rollback').catch(onError);
      throw error;
    } finally {
      client.off('error', onError);
      client.release(broken);
    }
  }
}

module.exports = { actingAs, NamedPool };
