// The slider, and the pointer over the charts, pick the column that an island's diagram shows.
// Without this script the page is whole, and each diagram shows the end of the run.
const view = JSON.parse(document.getElementById("view").textContent);

for (const body of document.querySelectorAll(".island .body")) {
  const [slider, output, charts, cursor] = ["input", "output", ".charts", ".cursor"].map(
    (selector) => body.querySelector(selector),
  );
  const columns = Number(slider.max) + 1;
  const firstRound = (column) => Math.ceil((column * view.rounds) / columns);

  const show = (column) => {
    const [first, last] = [firstRound(column), firstRound(column + 1) - 1];
    slider.value = column;
    output.value = first === last ? `Round ${first}` : `Worst of rounds ${first} to ${last}`;
    cursor.style.left = `${100 * (view.left + (view.plot * (column + 0.5)) / columns)}%`;
    for (const element of body.querySelectorAll("[data-states]")) {
      const state = view[element.tagName][element.dataset.states.charCodeAt(column) - 97];
      element.classList.replace(element.classList[element.classList.length - 1], state);
    }
  };

  slider.parentElement.hidden = cursor.hidden = false;
  slider.addEventListener("input", () => show(Number(slider.value)));
  charts.addEventListener("pointermove", (event) => {
    const box = charts.getBoundingClientRect();
    const part = ((event.clientX - box.left) / box.width - view.left) / view.plot;
    if (part >= 0 && part < 1) show(Math.floor(part * columns));
  });
  show(columns - 1);
}

const openTarget = () => {
  const body = document.getElementById(location.hash.slice(1));
  if (body) {
    body.closest("details").open = true;
    body.scrollIntoView();
  }
};
addEventListener("hashchange", openTarget);
openTarget();
