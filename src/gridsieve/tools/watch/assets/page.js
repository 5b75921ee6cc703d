// Asks for news, shows it, and asks again. A page that falls behind just asks less often.
const viewer = new Viewer($("#viewer"));
const form = $("#inject");
const SHORTEST_GAP_MS = 100;
let [fleet, shown, drawn, wanted, feed, over] = [null, "", "", "", "", false];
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

function go(name) {
  const [island, bus] = name.split("/");
  if (island === shown) return bus && viewer.pick(name);
  [shown, wanted] = [island, bus ? name : ""];
  interrupt();
}

function showFleet() {
  const tiles = $(".tiles");
  fleet.tiles.forEach(([name, tone, words, dots], place) => {
    const look = `tile tone-${tone} ${name === shown ? "shown" : ""}`;
    const tile = tiles.children[place] ?? tiles.appendChild(make("button", ""));
    tile.onclick = () => go(name);
    if (tile.state === (tile.state = `${look} ${words} ${dots}`)) return;
    const row = make("span", "dots", ...dots.slice(0, 256).map((dot) => make("i", dot)));
    Object.assign(tile, { className: look, title: name });
    tile.replaceChildren(make("b", "", name), make("small", "", words), row);
  });
  const dots = fleet.tiles.flatMap((tile) => tile[3]);
  const having = (...states) => count(dots.filter((dot) => states.includes(dot)).length);
  const pace = fleet.slowdown === 1 ? "" : ` · slowed ${+fleet.slowdown.toFixed(2)} times`;
  const texts = {
    about: `${fleet.name} · policy ${fleet.policy} · ${count(dots.length)} controllers${pace}`,
    clock: seconds(fleet.round),
    round: `round ${count(fleet.round)}${fleet.rounds ? ` of ${count(fleet.rounds)}` : ""}`,
    isolated: having("hijacked"),
    "left-out": having("suspect", "faulty"),
    silent: having("stale", "down"),
    unsafe: fleet.tiles.filter((tile) => tile[1] === "broken").length,
  };
  for (const [id, text] of Object.entries(texts)) $(`#${id}`).textContent = text;
  if (fleet.round && !over) $("h1").textContent = fleet.ended ? "Judging the records" : "Live";
  document.title = fleet.name;
}

function showFeed() {
  if (feed === (feed = JSON.stringify(fleet.items))) return;
  const lines = fleet.items.map(({ round, kind, node, words }) => {
    const line = make("li", kind, make("small", "", seconds(round)), make("b", "", node), make("span", "", words));
    line.onclick = () => {
      go(node);
      if (kind !== "event" && kind !== "incident") explain(node);
    };
    return line;
  });
  $("#feed").replaceChildren(...lines);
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

async function explain(node) {
  $("dialog h2").textContent = node;
  $("dialog pre").textContent = "Checking the evidence";
  $("dialog").showModal();
  const answer = ask(`evidence?${new URLSearchParams({ node })}`).then((response) => response.text());
  $("dialog pre").textContent = await answer.catch((error) => error.message);
}

async function send(path, body) {
  try {
    const text = await (await ask(path, { method: "POST", body })).text();
    Object.assign($("#answer"), { className: "", value: text });
  } catch (error) {
    Object.assign($("#answer"), { className: "refused", value: error.message });
  }
}

// Each button writes its event into the field, where it can be changed and sent again.
function act(kind) {
  const keys = { do: kind, nodes: [viewer.picked] };
  if (kind === "hijack") {
    keys.attack = form.attack.value;
    if (!["stealth", "garbage", "frame"].includes(keys.attack)) keys.share = 0.2;
  } else if (kind === "load") {
    keys.scale = +form.scale.value;
  } else if (kind !== "reinstate" && form.seconds.value) {
    keys.until = fleet.soonest + Math.ceil((1000 * form.seconds.value) / fleet.round_ms);
  }
  const pairs = Object.entries(keys).map(([key, value]) => `${key} = ${JSON.stringify(value)}`);
  form.event.value = `{ ${pairs.join(", ")} }`;
  form.requestSubmit();
}

function end({ status, headline, lines = [], promises = {}, judged = {} }) {
  over = $("#stop").hidden = $("#actions").disabled = $("#any").disabled = true;
  $("#answer").value = "";
  $("header").className = `is-${status}`;
  $("h1").textContent = headline;
  $("#lines").textContent = lines.join(" ");
  const pills = Object.entries(promises).map(([name, word]) =>
    make("span", `pill is-${word}`, `${name} ${word.replace("_", " ")}, judged in ${Math.floor(100 * judged[name] + 1e-9)}%`),
  );
  $("#promises").replaceChildren(...pills);
}

viewer.onpick = (node) => {
  $("#actions").disabled = over || !node;
  $("#target").textContent = node || "Click a node:";
};
for (const button of form.querySelectorAll("button[value]")) button.onclick = () => act(button.value);
$("#explain").onclick = () => explain(viewer.picked);
$("#stop").onclick = () => send("stop");
form.onsubmit = (event) => {
  event.preventDefault();
  send("inject", form.event.value);
};

try {
  for (let after = "", news = {}; !news.closing; ) {
    const [asked, began, waiting] = [shown, performance.now(), new AbortController()];
    interrupt = () => waiting.abort();
    try {
      const query = new URLSearchParams({ after, island: shown, drawn });
      news = await (await ask(`news?${query}`, { signal: waiting.signal })).json();
    } catch (error) {
      if (!waiting.signal.aborted) throw error;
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
    after = shown === fleet?.island.name || !fleet ? news.version : "";
    // A hidden tab's timers are slowed down so far that it would miss the end.
    const rest = document.hidden || over ? 0 : SHORTEST_GAP_MS - (performance.now() - began);
    if (rest > 0) await new Promise((resolve) => setTimeout(resolve, rest));
  }
  const report = await ask("report").then((response) => response.blob(), () => null);
  if (report) Object.assign($("#report"), { href: URL.createObjectURL(report), target: "_blank", hidden: false });
} catch (error) {
  const lost = error instanceof TypeError ? "The run has ended; its terminal says how." : error.message;
  if (!$("#promises").firstChild) end({ status: "inconclusive", headline: "Not connected", lines: [lost] });
}
