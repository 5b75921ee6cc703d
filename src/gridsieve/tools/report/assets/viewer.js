// An island's ring and charts, of one run or of two side by side, under one set of controls.
// Dragging over a chart zooms in, the pointer picks the round, and a click picks a node.
class Viewer {
  units = "real";
  picked = "";
  #sides = [];
  #showing = Promise.resolve();

  constructor(element) {
    this.element = element;
    element.querySelectorAll(".plots").forEach((plots, side) => this.#follow(plots, side));
    $("[name=node]", element).onchange = (event) => this.pick(event.target.value);
    $("[name=units]", element).onchange = (event) => {
      this.units = event.target.value;
      this.redraw();
    };
    $("[name=whole]", element)?.addEventListener("click", () => this.zoom(0, Infinity));
    $("[name=now]", element)?.addEventListener("input", (event) => this.seek(+event.target.value));
    let width = innerWidth;
    addEventListener("resize", () => {
      clearTimeout(this.resizing);
      if (width !== innerWidth) this.resizing = setTimeout(() => this.redraw(), 150);
      width = innerWidth;
    });
  }

  show(island, picked = "") {
    this.island = island;
    this.span = island.span ?? [0, Math.max(island.rounds - 1, 1)];
    this.now = island.rounds - 1;
    this.picked = picked;
    const names = island.sides[0].datasets.buses.map((bus) => new Option(bus.node.split("/")[1], bus.node));
    const list = $("[name=node]", this.element);
    if (list.options[1]?.value !== names[0].value) list.replaceChildren(new Option("all", ""), ...names);
    return this.redraw();
  }

  redraw() {
    return (this.#showing = this.#showing.then(() => this.island && this.#draw()));
  }

  async #draw() {
    const { island } = this;
    const sides = [];
    for (const [number, element] of this.element.querySelectorAll(".side").entries()) {
      const side = island.sides[number];
      const filled = (spec) => ({ ...spec, datasets: structuredClone(side.datasets) });
      const width = $(".plots", element).clientWidth - 66;
      const ring = await draw($(".ring", element), filled(side.ring), { renderer: "svg" });
      const charts = await draw($(".charts", element), filled(Viewer.#fitted(side[this.units], width)), { width });
      for (const view of [ring, charts]) {
        view.addEventListener("click", (_, item) => {
          const node = item?.datum?.node;
          if (node?.includes("/")) this.pick(node === this.picked ? "" : node);
        });
      }
      sides.push({ ...side, element, ring, charts, width });
    }
    this.#sides = sides;
    this.update();
    this.element.dataset.island = island.sides[0].datasets.buses[0].node.split("/")[0];
  }

  // A key shares its title's line only where there is room for both.
  static #fitted(spec, width) {
    if (width >= 1100) return spec;
    const line = new RegExp(`\\S.{0,${Math.max(29, Math.floor(width / 10))}}(?= |$)`, "g");
    const columns = Math.max(2, Math.floor(width / 125));
    const labels = { labelExpr: "peek(split(datum.value, '/'))", labelLimit: width / columns - 30 };
    const below = (key, value) => {
      if (key === "title" && value?.text) return { text: value.text.match(line) };
      if (key === "legend" && value?.legendX) return { orient: "top", offset: 4, columns, symbolOpacity: 1, ...labels };
      return value;
    };
    return JSON.parse(JSON.stringify(spec, below));
  }

  // Moves a live run's charts on.
  feed({ rows, span, now, lanes }) {
    const [side] = this.#sides;
    Object.assign(side.datasets, rows);
    Object.assign(this, { span, now });
    side.charts.signal("lanes", lanes);
    for (const name of ["held", "events", "wiring"]) side.ring.data(name, structuredClone(rows[name]));
    for (const name of ["events", "worst", "voltage", "voltage_bands", "share", "share_bands"]) side.charts.data(name, structuredClone(rows[name]));
    this.update();
  }

  pick(node) {
    this.picked = node;
    this.update();
    this.onpick?.(node);
  }

  zoom(first, last) {
    const end = this.island.rounds - 1;
    first = Math.max(Math.min(Math.floor(first), end - 4), 0);
    this.span = [first, Math.max(Math.min(Math.ceil(last), end), first + 4)];
    this.seek(this.now);
  }

  seek(round) {
    this.now = Math.min(Math.max(Math.round(round), this.span[0]), this.span[1], this.island.rounds - 1);
    this.update();
  }

  update() {
    const [first, last] = this.span;
    $("[name=node]", this.element).value = this.picked;
    Object.assign($("[name=now]", this.element) ?? {}, { min: first, max: last, value: this.now });
    Object.assign($("[name=whole]", this.element) ?? {}, { disabled: last - first >= this.island.rounds - 1 });
    for (const side of this.#sides) {
      side.ring.signal("now", this.now).signal("picked", this.picked).runAsync();
      side.charts.signal("span", this.span).signal("picked", this.picked).runAsync();
      $(".cursor", side.element).style.left = `${this.#pixel(side, this.now)}px`;
      $("output", side.element).value = this.#reading(side);
    }
  }

  #pixel(side, round) {
    const part = (round - this.span[0]) / (this.span[1] - this.span[0]);
    return side.charts.origin()[0] + side.charts.padding().left + part * side.width;
  }

  #follow(plots, number) {
    const brush = $(".brush", plots);
    let [from, dragged] = [null, false];
    const round = (event) => {
      const side = this.#sides[number];
      const pixel = event.clientX - plots.getBoundingClientRect().left - this.#pixel(side, this.span[0]);
      return this.span[0] + Math.min(Math.max(pixel / side.width, 0), 1) * (this.span[1] - this.span[0]);
    };
    if (!brush) return;
    plots.onpointerdown = (event) => (from = this.#sides[number] ? round(event) : null);
    plots.onpointermove = (event) => {
      if (!this.#sides[number]) return;
      this.seek(round(event));
      if (from === null) return;
      const [left, right] = [from, round(event)].map((at) => this.#pixel(this.#sides[number], at));
      brush.hidden = Math.abs(right - left) < 6;
      brush.style.cssText = `left: ${Math.min(left, right)}px; width: ${Math.abs(right - left)}px`;
    };
    plots.onpointerup = plots.onpointerleave = (event) => {
      if (!brush.hidden) this.zoom(Math.min(from, round(event)), Math.max(from, round(event)));
      [from, dragged, brush.hidden] = [null, !brush.hidden, true];
    };
    plots.addEventListener("click", (event) => dragged && event.stopPropagation(), true);
    plots.ondblclick = () => this.zoom(0, Infinity);
  }

  // The picked node's least and greatest possible value in this round. They differ in a band.
  #bounds(side, quantity) {
    const rows = [...side.datasets[quantity], ...side.datasets[`${quantity}_bands`]];
    for (const row of rows.filter((row) => row.node === this.picked)) {
      const next = row.round.findIndex((round) => round >= this.now);
      const before = row.round[next] === this.now ? next : next - 1;
      const part = (this.now - row.round[before]) / (row.round[next] - row.round[before] || 1);
      const edges = [row.value ?? row.low, row.value ?? row.high];
      if (edges[0][before] == null || edges[0][next] == null) continue;
      return { ...row, ends: edges.map((edge) => edge[before] + (edge[next] - edge[before]) * part) };
    }
  }

  #reading(side) {
    const [voltage, share] = [this.#bounds(side, "voltage"), this.#bounds(side, "share")];
    const told = ({ ends }, factor, digits) => [...new Set(ends.map((end) => (end * factor).toFixed(digits)))].join(" to ");
    const words = [`${((this.now * side.round_ms) / 1000).toFixed(2)} s, round ${this.now.toLocaleString("en")}`];
    if (side.clock) words[0] += `, at ${new Date(1000 * (side.clock[0] + this.now * side.clock[1])).toISOString().slice(11, 19)}`;
    if (voltage) words.push(`${this.picked}: ${told(voltage, side.volts, 1)} V`);
    if (share) words.push(`${told(share, share.rated_a, 1)} A, ${told(share, 100, 0)}% of rating`);
    const charge = side.datasets.charge && this.#bounds(side, "charge");
    if (charge) words.push(`charge ${told(charge, 100, 0)}%`);
    return words.join(" · ").replace(" · ", this.island.sides.length > 1 ? " · " : "\n");
  }
}
