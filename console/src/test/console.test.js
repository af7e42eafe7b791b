// One lab, taken through an operator's day. The tests run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { after, afterEach, before, test } from "node:test";
import { LARGE } from "./large.js";
import { startPrometheus } from "./prometheus.js";
import { Lab, ROOT, launchBrowser, newPage } from "./rig.js";

const DESK = "use/h1";
const MARKUP = `<img src=x onerror="document.title='run'">`;

const lab = new Lab();
const browser = await launchBrowser();
const { page, faults, shows } = await newPage(browser);
let request = 0;
/** @type {Awaited<ReturnType<typeof startPrometheus>> | undefined} */
let prometheus;

before(async () => {
  lab.up();
  prometheus = await startPrometheus(lab.dir, lab.urls());
  await page.goto(lab.url(DESK));
});
afterEach(() => assert.deepEqual(faults.splice(0), []));
after(async () => {
  await browser.close();
  await prometheus?.stop();
  lab.down();
});

/** @param {string} host @param {string} label @returns {Promise<string>} */
const openSession = async (host, label) =>
  (await lab.post(host, "/v1/sessions", { label })).session;

/** @param {string} host @param {string} session @param {string} id */
const activate = (host, session, id) =>
  lab.post(host, `/v1/objects/inventory/${encodeURIComponent(id)}/activate`, {
    session,
    request: ++request,
    create: true,
  });

/** @param {string} host */
const scrape = async (host) => (await fetch(`${lab.url(host)}/metrics`)).text();

/** @param {string} name */
const clusterRow = (name) =>
  page.locator("#clusters tr", { has: page.getByRole("link", { name }) });

test("shows each cluster, its version and its racks", async () => {
  await clusterRow("use").getByText("v1 on 4 / 4").waitFor();
  await clusterRow("jpn").getByText("unjoined").waitFor();
  assert.deepEqual(await page.locator(".rack").allTextContents(), ["r1h1", "r2h2", "r3h3", "r4h4"]);
  await clusterRow("deu").getByRole("link").click();
  await shows("racks", "Racks of deu");
  await page.getByRole("link", { name: "Show all clusters" }).click();
  await shows("racks", "Racks of use");
});

test("finds an owner in another cluster, and keeps its label and id as text", async () => {
  const id = `a/b?c#${MARKUP}`;
  const { epoch } = await activate("deu/h1", await openSession("deu/h1", MARKUP), id);
  await page.getByLabel("Class", { exact: true }).selectOption("inventory");
  await page.getByLabel("Object id").fill(id);
  await page.keyboard.press("Enter");
  await shows("found", "Epoch");
  assert.deepEqual(await page.locator("#found dd").allTextContents(), [MARKUP, "deu", "0", epoch]);
  await shows("found", "Last change: create");
  assert.equal(await page.locator("main img").count(), 0);

  const deleted = { time: "then", kind: "delete", version: 0, writer: MARKUP, cluster: "deu" };
  await page.route("**/v1/history/inventory/nobody", (route) =>
    route.fulfill({ json: { versions: [deleted], gaps: ["some"] } }),
  );
  await page.getByLabel("Object id").fill("nobody");
  await page.keyboard.press("Enter");
  await shows("found", "NOT_FOUND");
  await shows("found", "Gap: some");
  await shows("found", MARKUP);
});

test("counts calls by outcome and waits by kind, in a form that Prometheus accepts", async () => {
  const [one, other] = [await openSession("use/h2", "one"), await openSession("use/h2", "other")];
  const { epoch } = await activate("use/h2", one, "p1");
  await activate("use/h2", other, "p1");
  await lab.post("use/h2", "/v1/objects/inventory/p1/release", { session: one, epoch });
  await activate("use/h2", other, "p1");

  const text = await scrape("use/h2");
  execFileSync("promtool", ["check", "metrics"], { input: text });
  const host = `cluster="use",host="h2"`;
  for (const line of [
    `tenure_calls_total{call="activate",${host},outcome="ok"} 2.0`,
    `tenure_calls_total{call="activate",${host},outcome="owned"} 1.0`,
    `tenure_calls_failed_total{${host}} 0.0`,
    `tenure_activation_seconds_count{${host},kind="first"} 1`,
    `tenure_activation_seconds_count{${host},kind="local"} 1`,
    `tenure_wait_seconds_count{class="inventory",${host},kind="local"} 1`,
    `tenure_active{${host}} 1.0`,
  ]) {
    assert.ok(text.split("\n").includes(line), line);
  }
});

test("charts another cluster's load and waits", async () => {
  let playing = true;
  const play = (async () => {
    while (playing) await activate("deu/h1", await openSession("deu/h1", ""), `new-${request}`);
  })();
  await shows("load", /activations [1-9]/);
  await shows("waits", /first [\d.]+ m?s/);
  playing = false;
  await play;
  await page.locator("#load path.info[d*=L]").waitFor({ state: "attached" });
});

const STANDBY = { protected: { rate: 9, p50Ms: 62, p99Ms: 78 } };

for (const [classes, waits, inTable] of /** @type {const} */ ([
  ["are all protected", STANDBY, "78 ms"],
  ["are of both kinds", { ...STANDBY, local: { rate: 9, p50Ms: 11, p99Ms: 14 } }, "14 ms / 78 ms"],
])) {
  test(`shows the waits at home in a group whose classes ${classes}`, async () => {
    const load = { hosts: 4, calls: 9, failed: 0, activations: 9, writes: 0, waits };
    const other = await newPage(browser);
    await other.page.route("**/v1/load", (route) =>
      route.fulfill({ json: { total: load, clusters: { use: load } } }),
    );
    await other.page.goto(lab.url(DESK));
    await other.shows("summary", "78 ms");
    await other.shows("clusters", inTable);
    await other.page.close();
  });
}

test("is live before it is ready", async () => {
  assert.equal((await fetch(`${lab.url("jpn/h1")}/live`)).status, 200);
  assert.equal((await fetch(`${lab.url("jpn/h1")}/health`)).status, 503);
});

test("follows a change, and keeps its comment as text on the page and in the log", async () => {
  const comment = `${MARKUP}\nWARN forged`;
  await lab.post(DESK, "/v1/config/add", { clusters: ["jpn"], comment });
  await shows("changes", "version 2 is settled");
  await clusterRow("jpn").getByText("v2 on 1 / 1").waitFor();
  await shows("changes", MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
  assert.ok(lab.log("deu/h1").includes(`configuration 2 says ${JSON.stringify(comment)}\n`));
});

test("stays on one screen's width with 14 clusters and 3,000 hosts", async () => {
  const large = await newPage(browser);
  await large.page.route("**/v1/status", (route) => route.fulfill({ json: LARGE }));
  await large.page.goto(lab.url(DESK));
  await large.shows("summary", "2,980 / 3,000");
  await large.shows("changes", "zaf (at version 1)");
  await large.shows("handover", "and 36 more");
  assert.equal(await large.page.locator(".host").count(), 1000);
  assert.ok(((await large.page.locator("#racks").boundingBox()) ?? { height: NaN }).height < 800);
  for (const width of [1360, 400]) {
    await large.page.setViewportSize({ width, height: 800 });
    assert.equal(await large.page.evaluate(() => document.documentElement.scrollWidth), width);
  }
  assert.deepEqual(large.faults, []);
  await large.page.close();
});

test("refuses inline code and markup from strings, and serves only its own files", async () => {
  const policy = (await fetch(lab.url(DESK))).headers.get("content-security-policy");
  assert.match(policy ?? "", /^default-src 'none'; script-src 'self';/);
  const other = await newPage(browser);
  await other.page.goto(lab.url(DESK));
  await assert.rejects(
    other.page.evaluate(() => (document.body.innerHTML = "<p>")),
    /TrustedHTML/,
  );
  await other.page.close();
  for (const file of ["absent.js", "..%2Fsimplelogger.properties"]) {
    assert.equal((await fetch(`${lab.url(DESK)}/console/${file}`)).status, 404);
  }
});

test("has every metric that the alerts and the manual name", async () => {
  // A sick host's series exists only while there is one, and only at its cluster's leader.
  lab.run("slow", "use/h4", "--late", "200ms");
  const sick = /host_sick\{.*peer="h4"/;
  const hosts = ["deu/h1", "use/h1", "use/h2", "use/h3"];
  let text = "";
  for (const end = Date.now() + 60_000; Date.now() < end && !sick.test(text);) {
    // Only calls show a host to be slow, and that can take longer than a session lasts.
    const session = await openSession(DESK, "");
    await Promise.all(Array.from({ length: 16 }, () => activate(DESK, session, `new-${request}`)));
    text = (await Promise.all(hosts.map(scrape))).join("\n");
  }
  await shows("attention", "h4 is set aside");
  lab.run("heal");
  await page.locator("#attention", { hasText: "set aside" }).waitFor({ state: "hidden" });
  // So does a broken path's.
  lab.run("cut", "use/h2", "use/h3");
  for (const end = Date.now() + 60_000; Date.now() < end && !text.includes("path_broken{");) {
    const session = await openSession(DESK, "");
    await Promise.all(Array.from({ length: 16 }, () => activate(DESK, session, `new-${request}`)));
    text += (await Promise.all([...hosts, "use/h4"].map(scrape))).join("\n");
  }
  lab.run("heal");
  for (const file of ["deploy/alerts.yml", "docs/monitoring.md"]) {
    const names = readFileSync(join(ROOT, file), "utf8").match(/\b(tenure|process)_\w*[a-z]\b/g);
    assert.ok(names);
    const withoutTls = names.filter((name) => !name.startsWith("tenure_certificate"));
    withoutTls.forEach((name) => assert.ok(text.includes(`\n${name}`), `${name} in ${file}`));
  }
});

test("has a Grafana dashboard, each of whose queries draws a line with a whole legend", async () => {
  /** @type {{ panels: { title: string, targets?: { expr: string, legendFormat: string }[] }[] }} */
  const { panels } = JSON.parse(readFileSync(join(ROOT, "deploy/dashboard.json"), "utf8"));
  let undrawn = panels.flatMap(({ targets }) => targets ?? []);
  assert.ok(undrawn.length > 20);
  for (const end = Date.now() + 60_000; Date.now() < end && undrawn.length > 0;) {
    const [session, rival] = [await openSession(DESK, ""), await openSession(DESK, "")];
    const id = `new-${request}`;
    const { epoch } = await activate(DESK, session, id);
    await activate(DESK, rival, id);
    const save = { session, epoch, version: 1, state: "" };
    await lab.post(DESK, `/v1/objects/inventory/${id}/write`, save);
    await setTimeout(300);
    for (const target of [...undrawn]) {
      const query = target.expr.replaceAll("$cluster", "use").replaceAll("$__rate_interval", "5s");
      const lines = (await prometheus?.series(query)) ?? [];
      for (const [, label] of target.legendFormat.matchAll(/{{(\w+)}}/g)) {
        lines.forEach((labels) => assert.ok(labels[label], `${label} of ${query}`));
      }
      if (lines.length > 0) undrawn = undrawn.filter((each) => each !== target);
    }
  }
  assert.deepEqual(undrawn, []);
});

test("shows a dead host, a dark cluster, and then that its own host is gone", async () => {
  const voters = await page.locator(".host.voter").allTextContents();
  const bystander = ["h2", "h3", "h4"].filter((host) => !voters.includes(host))[0];
  const voter = voters.filter((host) => host !== "h1")[0];
  // A host that was set aside has no shard's only copy until some have moved back.
  await lab.hasAnOnlyCopy(DESK, bystander);
  lab.run("kill", `use/${bystander}`);
  await page.locator(".host.bad", { hasText: bystander }).waitFor();
  await shows("attention", /use: \d+ shards? unavailable/);
  // With no host left for a third copy, nothing is being repaired, yet the shards are short.
  lab.run("kill", `use/${voter}`);
  await shows("attention", "the rules of (directory) are unmet");
  await page.locator("#racks tr", { hasText: "(directory)0 / 88–8" }).waitFor();
  lab.run("start", `use/${voter}`);
  lab.run("kill", "deu/h1");
  await shows("attention", "deu: does not answer");
  lab.run("kill", DESK);
  await shows("trouble", "This host does not answer");
  lab.run("start", DESK);
  await page.locator("#trouble").waitFor({ state: "hidden" });
});
