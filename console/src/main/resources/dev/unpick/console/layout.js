// Lays a directed graph out in columns, so that no edge passes behind a node.

const SWEEPS = 6;

/** Each node's column: the longest way to it from the first nodes, with loops cut where they close. */
function assignColumns(nodes, edges) {
  const finished = [];
  const seen = new Set();
  const visit = (node) => {
    if (seen.has(node)) return;
    seen.add(node);
    const outgoing = edges.filter((edge) => edge.from === node).sort((a, b) => b.weight - a.weight);
    outgoing.forEach((edge) => visit(edge.to));
    finished.push(node);
  };
  nodes.forEach(visit);
  for (const node of finished.reverse()) {
    const neighbours = edges.flatMap(({ from, to }) =>
      to === node ? [from] : from === node ? [to] : [],
    );
    node.column = Math.max(
      0,
      ...neighbours.filter((each) => each.column !== undefined).map((each) => each.column + 1),
    );
  }
}

/** Gives each edge a route from left to right, with a thin slot in every column that it crosses. */
function route(edges) {
  for (const edge of edges) {
    const [left, right] = [edge.from, edge.to].sort((a, b) => a.column - b.column);
    const slots = Array.from({ length: right.column - left.column - 1 }, (_, index) => ({
      column: left.column + index + 1,
      height: 0,
    }));
    edge.route = [left, ...slots, right];
  }
}

function stack(column, gap) {
  let bottom = 0;
  for (const item of column) {
    item.y = bottom + item.height / 2;
    bottom += item.height + gap;
  }
  column.forEach((item) => (item.y -= (bottom - gap) / 2));
  return bottom - gap;
}

/**
 * Sets each node's `column`, and its middle's `y` from the middle of the picture. Sets each edge's
 * `route`. Nodes need a `height`, and edges a `weight`. Returns the picture's height.
 */
export function layOut(nodes, edges, gap) {
  assignColumns(nodes, edges);
  route(edges);
  const items = [...new Set([...nodes, ...edges.flatMap((edge) => edge.route)])];
  const columns = Object.values(Object.groupBy(items, (item) => item.column));
  const heights = columns.map((column) => stack(column, gap));
  const neighbours = new Map(items.map((item) => [item, []]));
  for (const { route: steps } of edges) {
    steps.forEach((item, index) => neighbours.get(item).push(steps[index - 1], steps[index + 1]));
  }
  // Sorting each column by where its neighbours are, back and forth, undoes most crossings.
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    const side = sweep % 2 === 0 ? 1 : -1;
    for (const column of side === 1 ? columns.toReversed() : columns) {
      const pull = (item) => {
        const near = neighbours.get(item).filter((each) => each?.column === item.column + side);
        return near.length === 0
          ? item.y
          : near.reduce((total, each) => total + each.y, 0) / near.length;
      };
      column.sort((a, b) => pull(a) - pull(b));
      stack(column, gap);
    }
  }
  return Math.max(...heights);
}
