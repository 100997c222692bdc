// The banner that names the groups without which this page was drawn.

const banner = document.querySelector("#missing");
const byRequest = new Map();

function draw() {
  const groups = [...new Set([...byRequest.values()].flat())];
  banner.hidden = groups.length === 0;
  banner.textContent = `This page is incomplete: ${groups.join(", ")} did not answer.`;
}

/** A later answer to the same request replaces this one. */
export function noteMissing(request, groups) {
  if (groups) byRequest.set(request, groups);
  else byRequest.delete(request);
  draw();
}

addEventListener("hashchange", () => {
  byRequest.clear();
  draw();
});
