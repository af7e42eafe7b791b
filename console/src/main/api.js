// Asks the host that served the page.

const PATIENCE_MS = 15_000;

/** Empty until the host wants its group named, as one without TLS does beyond loopback. */
let group = "";

/**
 * @param {string} path relative, so that the console also works under a proxy's prefix
 * @returns {Promise<any>} the answer; rejected with words for the viewer
 */
export async function get(path) {
  const named = group;
  const url = named ? `${path}${path.includes("?") ? "&" : "?"}group=${named}` : path;
  const response = await fetch(url, { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error("This host does not answer. Every host serves the console, so try another.");
  });
  const body = await response.json().catch(() => undefined);
  if (response.ok && body) return body;
  if (!named && body?.message?.includes("?group=ID")) {
    group = (await get("v1/status")).group ?? "";
    if (group) return get(path);
  }
  throw new Error(body?.error ? `${body.error}: ${body.message}` : `HTTP ${response.status}`);
}

/** @param {unknown} failure */
export const reason = (failure) => (failure instanceof Error ? failure.message : String(failure));

/**
 * Repeats a step, one at a time, and only while the page can be seen.
 * @param {() => Promise<void>} step @param {() => number} periodMs
 */
export async function whileVisible(step, periodMs) {
  for (;;) {
    while (document.hidden) {
      await new Promise((go) => document.addEventListener("visibilitychange", go, { once: true }));
    }
    const period = new Promise((go) => setTimeout(go, periodMs()));
    await step();
    await period;
  }
}
