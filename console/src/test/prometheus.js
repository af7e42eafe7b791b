// A real Prometheus, which scrapes every host of a lab.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";

/** @import { AddressInfo } from "node:net" */

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/** @param {string} dir @param {string[]} urls */
export async function startPrometheus(dir, urls) {
  const targets = urls.map((url) => new URL(url).host);
  const job = { job_name: "tenure", scrape_interval: "1s", static_configs: [{ targets }] };
  writeFileSync(join(dir, "prometheus.yml"), JSON.stringify({ scrape_configs: [job] }));
  const address = `127.0.0.1:${await freePort()}`;
  const options = ["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"];
  const server = spawn("prometheus", [...options, `--web.listen-address=${address}`], {
    cwd: dir,
    stdio: "ignore",
  });
  const ended = once(server, "exit");
  const start = String(Date.now() / 1000);
  return {
    /**
     * The series that have had a number since it started.
     * @param {string} query @returns {Promise<Record<string, string>[]>} their labels
     */
    async series(query) {
      const range = { query, start, end: String(Date.now() / 1000), step: "1" };
      const url = `http://${address}/api/v1/query_range?${new URLSearchParams(range)}`;
      const { error, data } = await (await fetch(url)).json();
      if (error) throw new Error(`${query}: ${error}`);
      /** @type {{ metric: Record<string, string>, values: [number, string][] }[]} */
      const found = data.result;
      return found
        .filter(({ values }) => values.some(([, value]) => Number.isFinite(Number(value))))
        .map(({ metric }) => metric);
    },
    async stop() {
      server.kill();
      await ended;
    },
  };
}
