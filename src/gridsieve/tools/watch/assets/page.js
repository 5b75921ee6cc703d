// Asks for news, shows it, and asks again. A page that falls behind just asks less often.
const viewer = new Viewer($("#viewer"));
const field = (name) => $(`#inject [name=${name}]`);
const tab = Math.random();
const SHORTEST_GAP_MS = 100;
const RETRY_MS = 500;
const MOST_FULL_TILES = 60; // any more would not fit, so each is then a small square
const tiles = []; // by island
let [fleet, shown, drawn, wanted, feed] = [null, "", "", "", new Map()];
let [connected, over, sending] = [true, false, false];
let interrupt = () => {};

async function ask(path, options = {}) {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch(path, { headers, cache: "no-store", ...options });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function make(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

const seconds = (round) => `${((round * fleet.round_ms) / 1000).toFixed(1)} s`;
const count = (number) => number.toLocaleString("en");

const recovery = (news) => (news.recovery ? `\n${news.recovery}` : "");

const rest = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// Only what the run can still answer may be clicked.
function enable() {
  const off = over || !connected;
  $("#stop").hidden = over;
  $("#stop").disabled = $("#any").disabled = off || !fleet?.round;
  $("#feed").classList.toggle("off", off);
  $("#actions").disabled = $("#any").disabled || !viewer.picked;
  for (const tile of tiles) tile.disabled = off;
}

// The run may answer again, so this is no ending.
function connect(trouble) {
  connected = !trouble;
  if (!over) {
    $("header").className = trouble ? "is-inconclusive" : "";
    $("h1").textContent = trouble ? "Not connected" : !fleet?.round ? "Starting" : fleet.ended ? "Judging the records" : "Live";
    $("#lines").textContent = trouble;
  }
  enable();
}

function go(name) {
  const [island, bus] = name.split("/");
  if (island === shown) return bus && viewer.pick(name);
  [shown, wanted] = [island, bus ? name : ""];
  interrupt();
}

// Each host has a section, with the tiles of its islands.
function showCells() {
  const nav = $("nav");
  if (nav.dealt !== (nav.dealt = JSON.stringify(fleet.cells.map((cell) => cell.islands)))) {
    const tile = (place) => (tiles[place] ??= make("button", ""));
    const section = ({ islands }) => make("section", "", make("p", "", make("b", ""), make("span", "")), make("div", "tiles", ...islands.map(tile)));
    nav.replaceChildren(...fleet.cells.map(section));
    $("#find").hidden = !nav.classList.toggle("dense", fleet.tiles.length > MOST_FULL_TILES);
    $("#islands").replaceChildren(...fleet.tiles.map(([name]) => new Option(name)));
  }
  fleet.cells.forEach(({ hosts, round, words }, place) => {
    const caption = nav.children[place].firstChild;
    Object.assign(caption, { hidden: fleet.cells.length === 1, className: words ? "behind" : "", title: words });
    caption.firstChild.textContent = hosts;
    caption.lastChild.textContent = ` round ${count(round)}${words && ` · ${words}`}`;
  });
}

function showFleet() {
  showCells();
  fleet.tiles.forEach(([name, tone, words, dots], place) => {
    const [look, tile] = [`tile tone-${tone} ${name === shown ? "shown" : ""}`, tiles[place]];
    if (tile.state === (tile.state = `${look} ${words} ${dots}`)) return;
    Object.assign(tile, { className: look, title: `${name}: ${words}`, onclick: () => go(name) });
    if (fleet.tiles.length > MOST_FULL_TILES) return;
    const row = make("span", "dots", ...dots.slice(0, 256).map((dot) => make("i", dot)));
    tile.replaceChildren(make("b", "", name), make("small", "", words), row);
  });
  const dots = fleet.tiles.flatMap((tile) => tile[3]);
  const having = (...states) => count(dots.filter((dot) => states.includes(dot)).length);
  const pace = fleet.cells.length === 1 && fleet.cells[0].words ? ` · ${fleet.cells[0].words}` : "";
  const apart = fleet.slowest < fleet.round && fleet.cells.some((cell) => cell.words);
  const texts = {
    about: `${fleet.name} · policy ${fleet.policy} · ${count(dots.length)} controllers${pace}`,
    clock: seconds(fleet.round),
    round: `round ${apart ? `${count(fleet.slowest)} to ` : ""}${count(fleet.round)}${fleet.rounds ? ` of ${count(fleet.rounds)}` : ""}`,
    isolated: having("hijacked"),
    "left-out": having("suspect", "faulty"),
    silent: having("stale", "down"),
    unsafe: fleet.unsafe,
  };
  for (const [id, text] of Object.entries(texts)) $(`#${id}`).textContent = text;
  document.title = fleet.name;
}

// A line keeps its element and its place in the list, or a click on it would be lost.
function showFeed() {
  const lines = new Map();
  for (const { round, kind, node, words } of fleet.items) {
    let key = `${round} ${kind} ${node}`;
    while (lines.has(key)) key += "+";
    const line = feed.get(key) ?? make("li", kind, make("small", "", seconds(round)), make("b", "", node), make("span", ""));
    if (line.lastChild.textContent !== words) line.lastChild.textContent = words;
    line.onclick = () => {
      if (over || !connected) return;
      go(node);
      if (kind !== "event" && kind !== "incident") explain(node, round);
    };
    line.tabIndex = 0;
    line.onkeydown = (press) => {
      if (press.key !== "Enter" && press.key !== " ") return;
      press.preventDefault();
      line.click();
    };
    lines.set(key, line);
  }
  for (const [key, line] of feed) if (!lines.has(key)) line.remove();
  const list = $("#feed");
  [...lines.values()].forEach((line, place) => list.children[place] === line || list.insertBefore(line, list.children[place] ?? null));
  feed = lines;
}

async function showIsland(island) {
  const { name, key, span, now, rows, side } = island;
  if (side) {
    Object.assign(side.datasets, rows);
    const picked = wanted || (viewer.picked.startsWith(`${name}/`) ? viewer.picked : "");
    [drawn, wanted, $("#island").textContent] = [key, "", name];
    await viewer.show({ rounds: now + 1, span, sides: [side] }, picked);
    viewer.onpick(viewer.picked);
  }
  viewer.feed(island);
}

async function explain(node, round = "") {
  $("dialog h2").textContent = node;
  $("dialog pre").textContent = "Checking the evidence";
  $("dialog").showModal();
  $("dialog").scrollTop = 0;
  const answer = ask(`evidence?${new URLSearchParams({ node, round })}`).then((response) => response.text());
  $("dialog pre").textContent = await answer.catch((error) => error.message);
}

async function send(path, body) {
  try {
    const answer = await ask(path, { method: "POST", body });
    Object.assign($("#answer"), { className: answer.status === 200 ? "" : "unsure", value: await answer.text() });
  } catch (error) {
    Object.assign($("#answer"), { className: "refused", value: error.message });
  }
}

// The second click of a double click, or one before the answer, sends nothing more.
async function inject(click) {
  if (sending || click?.detail > 1) return;
  sending = true;
  await send("inject", field("event").value);
  sending = false;
}

// Each button writes its event into the field, where it can be changed and sent again.
function act(kind, click) {
  const keys = { do: kind, nodes: [viewer.picked] };
  if (kind === "hijack") {
    keys.attack = field("attack").value;
    if (!["stealth", "garbage", "frame"].includes(keys.attack)) keys.share = 0.2;
  } else if (kind === "load") {
    if (!field("scale").reportValidity()) return;
    keys.scale = +field("scale").value;
  } else if (kind !== "reinstate" && kind !== "restore") {
    if (!field("seconds").reportValidity()) return;
    if (field("seconds").value) keys.for = Math.ceil((1000 * field("seconds").value) / fleet.round_ms - 1e-9);
  }
  const pairs = Object.entries(keys).map(([key, value]) => `${key} = ${JSON.stringify(value)}`);
  field("event").value = `{ ${pairs.join(", ")} }`;
  inject(click);
}

function end({ status, headline, lines = [], promises = {}, judged = {} }) {
  over = true;
  enable();
  $("#answer").value = "";
  $("header").className = `is-${status}`;
  $("h1").textContent = headline;
  $("#lines").textContent = lines.join("\n");
  const pills = Object.entries(promises).map(([name, word]) =>
    make("span", `pill is-${word}`, `${name} ${word.replace("_", " ")}, judged in ${Math.floor(100 * judged[name] + 1e-9)}%`),
  );
  $("#promises").replaceChildren(...pills);
}

viewer.onpick = (node) => {
  enable();
  $("#target").textContent = node || "Click a node:";
};
for (const button of $("#actions").querySelectorAll("button[value]")) button.onclick = (click) => act(button.value, click);
$("#explain").onclick = () => explain(viewer.picked);
$("#find").oninput = ({ target }) => {
  target.setCustomValidity("");
  if (!over && fleet.tiles.some(([name]) => name === target.value)) go(target.value);
};
$("#find").onkeydown = ({ key, target }) => {
  if (key !== "Enter" || over || fleet.tiles.some(([name]) => name === target.value)) return;
  const [name] = fleet.tiles.find(([name]) => name.toLowerCase().includes(target.value.trim().toLowerCase())) ?? [];
  if (name) return go((target.value = name));
  target.setCustomValidity("No island has this in its name.");
  target.reportValidity();
};
$("#stop").onclick = () => send("stop");
$("#any button").onclick = (click) => {
  click.preventDefault();
  inject(click);
};
addEventListener("hashchange", () => location.reload()); // the address of another run

try {
  let news = {};
  for (let after = ""; !news.closing; ) {
    const [asked, began, waiting] = [shown, performance.now(), new AbortController()];
    interrupt = () => waiting.abort();
    try {
      const query = new URLSearchParams({ after, island: shown, drawn, tab });
      news = await (await ask(`news?${query}`, { signal: waiting.signal })).json();
    } catch (error) {
      if (!waiting.signal.aborted) {
        if (over || !(error instanceof TypeError)) throw error;
        connect("The page cannot reach the run, and keeps trying. If it has ended, its terminal says how." + recovery(news));
        await rest(RETRY_MS);
        after = "";
        continue;
      }
    }
    if (asked !== shown) {
      after = "";
      continue;
    }
    if (news.ending) end(news.ending);
    if (news.fleet) {
      fleet = news.fleet;
      shown = fleet.island.name;
      showFleet();
      showFeed();
      await showIsland(fleet.island);
    }
    connect(news.silent && fleet.round && !fleet.ended ? "The run has stopped sending records. What is shown is the last that it sent." : "");
    after = shown === fleet?.island.name || !fleet ? news.version : "";
    // A hidden tab's timers are slowed down so far that it would miss the end.
    const gap = document.hidden || over ? 0 : SHORTEST_GAP_MS - (performance.now() - began);
    if (gap > 0) await rest(gap);
  }
  if (!over) end({ status: "inconclusive", headline: "Not connected", lines: ["The command ended without a verdict." + recovery(news)] });
  const report = await ask(`report?tab=${tab}`).then((response) => response.blob(), () => null);
  if (report) Object.assign($("#report"), { href: URL.createObjectURL(report), target: "_blank", hidden: false });
} catch (error) {
  if (!over) end({ status: "inconclusive", headline: "Not connected", lines: [error.message] });
}
