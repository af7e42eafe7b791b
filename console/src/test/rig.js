// A real lab and a real browser.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

export const ROOT = join(import.meta.dirname, "../../..");

export class Lab {
  dir = mkdtempSync(join(tmpdir(), "tenure-console-"));

  /** @param {...string} words */
  run(...words) {
    execFileSync(join(ROOT, "bin/tenure"), ["lab", ...words, "--dir", this.dir], { stdio: "pipe" });
  }

  up() {
    this.run("up", join(import.meta.dirname, "lab.yaml"));
  }

  down() {
    this.run("down");
    rmSync(this.dir, { recursive: true });
  }

  /** @returns {{ cluster: string, name: string, http: string }[]} */
  hosts() {
    return JSON.parse(readFileSync(join(this.dir, "hosts.json"), "utf8"));
  }

  urls() {
    return this.hosts().map(({ http }) => http);
  }

  /** @param {string} host as cluster/name @returns {string} */
  url(host) {
    return this.hosts().filter(({ cluster, name }) => `${cluster}/${name}` === host)[0].http;
  }

  /** @param {string} host */
  log(host) {
    return readFileSync(join(this.dir, "hosts", host, "host.log"), "utf8");
  }

  /** Waits until a host of the asked one's cluster has. @param {string} asked @param {string} name */
  async hasAnOnlyCopy(asked, name) {
    for (const end = Date.now() + 60_000; Date.now() < end; await setTimeout(200)) {
      const answer = await fetch(`${this.url(asked)}/v1/safe-to-stop/${name}`);
      if ((await answer.text()).includes("no complete copy")) return;
    }
    throw new Error(`${name} got no shard back`);
  }

  /** @param {string} host @param {string} path @param {object} body @returns {Promise<any>} */
  async post(host, path, body) {
    const response = await fetch(this.url(host) + path, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
    });
    return response.json();
  }
}

export function launchBrowser() {
  const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/**
 * A page whose script errors, and breaches of the content policy, are gathered in `faults`.
 * @param {import("playwright-core").Browser} browser
 */
export async function newPage(browser) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 } });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => {
    if (!message.text().startsWith("Failed to load resource")) faults.push(message.text());
  });
  /** Waits until a panel has the text. @param {string} id @param {string | RegExp} hasText */
  const shows = (id, hasText) => page.locator(`#${id}`, { hasText }).waitFor();
  return { page, faults, shows };
}
